-- The objects that the clients look at, in Stowage and in PostgreSQL alike.
CREATE TABLE parcels (id BIGINT NOT NULL, depot VARCHAR(10) DEFAULT 'none', fee DECIMAL(9,2), day DATE);
INSERT INTO parcels SELECT n, 'd' || n % 10, n * 0.25, DATE '2024-01-01' + n % 100 FROM generate_series(1, 5000) g(n);
CREATE TABLE "Odd one" (
  small SMALLINT DEFAULT 7, "select" INTEGER DEFAULT 0 NOT NULL, ok BOOLEAN DEFAULT true, ratio DOUBLE PRECISION, note TEXT, at TIMESTAMP);
CREATE TABLE scans (at TIMESTAMPTZ, weight REAL, label UUID, image BYTEA);
INSERT INTO scans VALUES ('2024-02-29 01:02:03+01', 0.1, '00000000-0000-0000-0000-000000000001', '\x00ff');
CREATE USER clerk PASSWORD 'secret';
GRANT SELECT, INSERT ON parcels TO clerk;
CREATE SCHEMA sales;
CREATE TABLE sales.parcels (order_id INTEGER);
CREATE VIEW costly AS SELECT id, fee FROM parcels WHERE fee > 100;
CREATE VIEW sales.costly_ids AS SELECT id FROM costly;
COMMENT ON SCHEMA sales IS 'Orders';
COMMENT ON TABLE parcels IS 'One row for each parcel';
COMMENT ON COLUMN parcels.fee IS 'In euros';
COMMENT ON VIEW costly IS 'Over a hundred';
