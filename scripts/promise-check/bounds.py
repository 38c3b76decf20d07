"""What a query really moves under `aware` and under `naive`, once the clients have stopped."""
from client import Client


class Bounds:
    """The system may build or refresh a second layout between the two runs. They then read different things, and are made again."""

    def __init__(self, admin: Client) -> None:
        self.admin = admin
        self.last_job = self.rows('SELECT id FROM system.jobs ORDER BY id DESC LIMIT 1')[0][0]
        self.layouts = self.list_layouts()

    def rows(self, sql: str) -> list[list[str]]:
        last = self.admin.insist(lambda: self.admin.other(sql))
        if 'code' in last:
            raise TimeoutError(f'{sql}: {last}')
        return list(last.get('rows', []))

    def list_layouts(self) -> list[list[str]]:
        return self.rows('SELECT table_name, name, version, rows_behind FROM system.layouts ORDER BY 1, 2')

    def record(self, name: str) -> bool:
        """Records the two jobs that have just run, and says whether they must run again."""
        jobs = self.rows(f"SELECT id, planner, shuffled_bytes, sql_text FROM system.jobs WHERE id > {self.last_job} AND user_name <> 'system' AND state = 'done' ORDER BY id")[-2:]
        before, self.layouts = self.layouts, self.list_layouts()
        self.last_job = jobs[-1][0] if jobs else self.last_job
        if [job[1] for job in jobs] != ['aware', 'naive'] or jobs[0][3] != jobs[1][3]:
            return False
        aware, naive = (int(job[2] or 0) for job in jobs)
        self.admin.history.add('bounds', object=name, sql=jobs[0][3], job=jobs[0][0], aware=aware, naive=naive, same_layouts=before == self.layouts)
        return before != self.layouts
