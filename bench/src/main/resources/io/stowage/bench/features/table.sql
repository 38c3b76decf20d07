SELECT *, CAST(at_time AS VARCHAR) AS time_text, CAST(price AS VARCHAR) AS price_text, CAST(price AS NUMERIC(38, 10)) AS wide_price,
  CAST(doc AS JSONB) AS body, ARRAY[lane, depot % 11, depot, depot % 5] AS stops
FROM (
  SELECT i AS id,
    CAST(h % 1000 AS INTEGER) AS depot,
    CAST(h % 7 AS INTEGER) AS lane,
    h % 250007 AS buyer,
    CAST(h % 999983 * 0.01 AS NUMERIC(14, 2)) AS price,
    CAST((1 + h % 8191) * 0.001 AS NUMERIC(10, 3)) AS rate,
    CAST(h % 999979 AS DOUBLE PRECISION) / 7 AS weight,
    TIMESTAMP '2025-01-01' + h % 31000000 * INTERVAL '1 second' AS at_time,
    substr(md5(CAST(h % 1400017 AS VARCHAR)), 1, 20) AS code,
    CAST(h % 99999989 AS VARCHAR) AS number_text,
    'Parcel ' || CAST(h % 89989 AS VARCHAR)
      || CASE h % 5 WHEN 0 THEN ' keep upright' WHEN 1 THEN ' held at the Malmö hub' WHEN 2 THEN ' urgent delivery' WHEN 3 THEN ' keep delivery pending' ELSE ' fine' END
      || ' tag-' || substr(md5(CAST(i AS VARCHAR)), 1, 8) || ' desk' || CAST(h % 4999 AS VARCHAR) || '@example.org' AS note,
    '{"id":' || CAST(i AS VARCHAR) || ',"flags":["x","y"],"box":{"kind":"K' || CAST(h % 9973 AS VARCHAR) || '","kg":' || CAST(h % 971 AS VARCHAR) || '}}' AS doc
  FROM (SELECT i, (i * i % 998244353 * 40692 + (i + SEED) * 39373) % 2147483399 AS h FROM generate_series(CAST(1 AS BIGINT), ROW_COUNT) AS series(i)) AS hashed
) AS typed
