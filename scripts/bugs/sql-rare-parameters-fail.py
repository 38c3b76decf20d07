# Open: rank 3.
"""Broken promise: asyncpg cannot prepare `read_csv($1)`, and in a JDBC transaction `power(n, ?)` of a DECIMAL fails with 0A000 once the statement has run five times, if an exponent gives its result another type.

Promise: P26, a valid statement is never told that it is at fault, and docs/external-files.md: the arguments are constants or parameters.
Cause: a statement is described before its values are known, but here they decide the columns of its result.
Until it is fixed: write the URL into the statement, and cast the power to the type that you need. See journal/bugs/sql-rare-parameters-fail.md.
"""
import asyncio

import asyncpg

from _files import java
from harness import cluster, expect_equal, main

POWERS = '''
    void main(String[] arguments) throws Exception {
      var url = java.net.URI.create(arguments[0]);
      String[] login = url.getUserInfo().split(":");
      String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
      try (var connection = java.sql.DriverManager.getConnection(address, login[0], login[1])) {
        connection.setAutoCommit(false);
        var statement = connection.prepareStatement(arguments[1]);
        try {
          for (int exponent : new int[] {2, 2, 2, 2, 2, 2, 30}) {
            statement.setBigDecimal(1, java.math.BigDecimal.valueOf(exponent));
            statement.executeQuery().close();
          }
          IO.print("done");
        } catch (java.sql.SQLException error) {
          IO.print(error.getSQLState());
        }
      }
    }'''


async def fetch(url, sql, *parameters):
    client = await asyncpg.connect(url)
    try:
        return [tuple(row) for row in await client.fetch(sql, *parameters)]
    except asyncpg.PostgresError as error:
        return f'{error.sqlstate}: {error}'
    finally:
        await client.close()


def reproduce():
    with cluster(workers=2) as c:
        path = f'{c.scratch}/one.csv'
        with open(path, 'w') as file:
            file.write('k\n1\n')
        c.session().run(f"CREATE LOCATION files '{c.scratch}'", 'CREATE TABLE t AS SELECT 1.5::numeric(5,2) AS n')
        assert asyncio.run(fetch(c.url(), f"SELECT * FROM read_csv('{path}')")) == [(1,)]
        assert java(POWERS, c.url(), 'SELECT power(n, ?)::float8 FROM t') == 'done'
        expect_equal('asyncpg passes the URL', asyncio.run(fetch(c.url(), 'SELECT * FROM read_csv($1)', path)), [(1,)])
        expect_equal('JDBC passes any exponent', java(POWERS, c.url(), 'SELECT power(n, ?) FROM t'), 'done')


main(reproduce)
