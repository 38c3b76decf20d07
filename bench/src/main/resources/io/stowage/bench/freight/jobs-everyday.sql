-- Everyday wordings that lose a layout, run in one task or are quadratic unless they are planned with care.

-- job latest_scans
-- Where each shipment was seen last.
-- reuses: all
-- layout: PARTITIONED BY HASH (shipment_id) SORTED BY (shipment_id)
SELECT DISTINCT ON (shipment_id) shipment_id, scanned_at, status, depot_id
FROM scans
WHERE scanned_at >= ${from} AND scanned_at < ${to}
ORDER BY shipment_id, scanned_at DESC;

-- job shipment_states
-- The nightly merge: bookings, journeys and scans, any of which may be missing.
-- reuses: all
SELECT shipment_id, b.price, l.km, c.status
FROM (SELECT shipment_id, price FROM shipments WHERE booked_at >= ${from} AND booked_at < ${to}) AS b
FULL JOIN (SELECT shipment_id, CAST(sum(distance_km) AS BIGINT) AS km FROM legs
           WHERE departed_at >= ${from} AND departed_at < ${to} GROUP BY shipment_id) AS l USING (shipment_id)
FULL JOIN ${output(latest_scans)} AS c USING (shipment_id);

-- job state_weights
-- Moves nothing if the merge has kept its layout.
-- reuses: all
SELECT m.shipment_id, m.status, CAST(sum(p.weight_kg) AS DECIMAL(18, 3)) AS weight_kg
FROM ${output(shipment_states)} AS m
JOIN parcels p ON p.shipment_id = m.shipment_id
GROUP BY m.shipment_id, m.status;

-- job shipment_milestones
-- Two columns turned into two rows.
-- reuses: all
SELECT s.shipment_id, m.milestone, m.reached_at
FROM shipments s, LATERAL (VALUES ('booked', s.booked_at), ('promised', s.promised_at)) AS m (milestone, reached_at)
WHERE s.booked_at >= ${from} AND s.booked_at < ${to};

-- job revenue_shares
-- Each shipment's share of all revenue, and of its service's.
-- reuses: all
SELECT shipment_id,
       CAST(price AS DOUBLE PRECISION) / CAST(sum(price) OVER () AS DOUBLE PRECISION) AS of_all,
       CAST(price AS DOUBLE PRECISION) / CAST(sum(price) OVER (PARTITION BY service_id) AS DOUBLE PRECISION) AS of_service
FROM shipments
WHERE booked_at >= ${from} AND booked_at < ${to};

-- job price_ranks
-- A rank and a running total over all shipments.
-- reuses: none
SELECT shipment_id, price,
       rank() OVER (ORDER BY price DESC) AS price_rank,
       CAST(sum(price) OVER (ORDER BY price DESC) AS DECIMAL(18, 2)) AS running_total
FROM shipments
WHERE booked_at >= ${from} AND booked_at < ${to};

-- job segment_extremes
-- Three tables that all repeat the customer.
-- reuses: some
SELECT c.segment, max(i.amount) AS largest_invoice, max(k.claimed) AS largest_claim, min(s.booked_at) AS first_booking
FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id
JOIN invoices i ON i.customer_id = c.customer_id
JOIN claims k ON k.customer_id = c.customer_id
WHERE s.booked_at >= ${to} - 2 AND s.booked_at < ${to} AND i.issued_on >= ${to} - 2 AND i.issued_on < ${to}
GROUP BY c.segment;

-- job relabelled_losses
-- A few lost parcels, and the other parcels with their barcodes.
-- reuses: some
SELECT p.shipment_id, p.parcel_no, count(q.shipment_id) AS namesakes
FROM claims k
JOIN parcels p ON p.shipment_id = k.shipment_id
LEFT JOIN parcels q ON q.barcode = p.barcode AND q.shipment_id <> p.shipment_id
WHERE k.reason = 'lost' AND k.filed_on >= ${from} AND k.filed_on < ${to}
GROUP BY p.shipment_id, p.parcel_no;

-- job last_invoices
-- The invoices after which their customer got no other.
-- reuses: all
SELECT a.customer_id, a.invoice_id, a.issued_on
FROM invoices a
WHERE a.issued_on >= ${from} AND a.issued_on < ${to}
  AND NOT EXISTS (SELECT 1 FROM invoices b WHERE b.customer_id = a.customer_id AND b.issued_on > a.issued_on);

-- job postcode_zones
-- Postcodes matched by prefix.
-- reuses: some
SELECT z.prefix, count(*) AS shipment_count
FROM shipments s
JOIN (SELECT DISTINCT SUBSTR(postcode, 1, 3) AS prefix FROM shipments WHERE channel = 'phone') AS z ON s.postcode LIKE z.prefix || '%'
WHERE s.booked_at >= ${from} AND s.booked_at < ${to}
GROUP BY z.prefix;

-- job watched_lanes
-- A list of pairs, and a long CASE.
-- reuses: some
SELECT CASE from_depot_id
         WHEN 0 THEN 'area 0' WHEN 1 THEN 'area 7' WHEN 2 THEN 'area 5' WHEN 3 THEN 'area 3' WHEN 4 THEN 'area 1'
         WHEN 5 THEN 'area 8' WHEN 6 THEN 'area 6' WHEN 7 THEN 'area 4' WHEN 8 THEN 'area 2' WHEN 9 THEN 'area 0'
         WHEN 10 THEN 'area 7' WHEN 11 THEN 'area 5' WHEN 12 THEN 'area 3' WHEN 13 THEN 'area 1' WHEN 14 THEN 'area 8'
         WHEN 15 THEN 'area 6' WHEN 16 THEN 'area 4' WHEN 17 THEN 'area 2' WHEN 18 THEN 'area 0' WHEN 19 THEN 'area 7'
         WHEN 20 THEN 'area 5' WHEN 21 THEN 'area 3' WHEN 22 THEN 'area 1' WHEN 23 THEN 'area 8' WHEN 24 THEN 'area 6'
         WHEN 25 THEN 'area 4' WHEN 26 THEN 'area 2' WHEN 27 THEN 'area 0' WHEN 28 THEN 'area 7' WHEN 29 THEN 'area 5'
       END AS area,
       count(*) AS leg_count, max(delay_minutes) AS worst_delay
FROM legs
WHERE departed_at >= ${from} AND departed_at < ${to}
  AND (from_depot_id, to_depot_id) IN (
    (0, 0), (0, 11), (1, 7), (1, 18), (2, 14), (2, 25), (3, 21), (3, 32), (4, 28), (4, 39), (5, 35), (5, 6),
    (6, 2), (6, 13), (7, 9), (7, 20), (8, 16), (8, 27), (9, 23), (9, 34), (10, 30), (10, 1), (11, 37), (11, 8),
    (12, 4), (12, 15), (13, 11), (13, 22), (14, 18), (14, 29), (15, 25), (15, 36), (16, 32), (16, 3), (17, 39), (17, 10),
    (18, 6), (18, 17), (19, 13), (19, 24), (20, 20), (20, 31), (21, 27), (21, 38), (22, 34), (22, 5), (23, 1), (23, 12),
    (24, 8), (24, 19), (25, 15), (25, 26), (26, 22), (26, 33), (27, 29), (27, 0), (28, 36), (28, 7), (29, 3), (29, 14))
GROUP BY 1;

-- job hourly_scans
-- A pivot with a column for each hour.
-- reuses: some
SELECT depot_id,
       count(*) FILTER (WHERE scan_hour = 0) AS h0, count(*) FILTER (WHERE scan_hour = 1) AS h1,
       count(*) FILTER (WHERE scan_hour = 2) AS h2, count(*) FILTER (WHERE scan_hour = 3) AS h3,
       count(*) FILTER (WHERE scan_hour = 4) AS h4, count(*) FILTER (WHERE scan_hour = 5) AS h5,
       count(*) FILTER (WHERE scan_hour = 6) AS h6, count(*) FILTER (WHERE scan_hour = 7) AS h7,
       count(*) FILTER (WHERE scan_hour = 8) AS h8, count(*) FILTER (WHERE scan_hour = 9) AS h9,
       count(*) FILTER (WHERE scan_hour = 10) AS h10, count(*) FILTER (WHERE scan_hour = 11) AS h11,
       count(*) FILTER (WHERE scan_hour = 12) AS h12, count(*) FILTER (WHERE scan_hour = 13) AS h13,
       count(*) FILTER (WHERE scan_hour = 14) AS h14, count(*) FILTER (WHERE scan_hour = 15) AS h15,
       count(*) FILTER (WHERE scan_hour = 16) AS h16, count(*) FILTER (WHERE scan_hour = 17) AS h17,
       count(*) FILTER (WHERE scan_hour = 18) AS h18, count(*) FILTER (WHERE scan_hour = 19) AS h19,
       count(*) FILTER (WHERE scan_hour = 20) AS h20, count(*) FILTER (WHERE scan_hour = 21) AS h21,
       count(*) FILTER (WHERE scan_hour = 22) AS h22, count(*) FILTER (WHERE scan_hour = 23) AS h23
FROM (SELECT depot_id, CAST(extract(hour FROM scanned_at) AS INTEGER) AS scan_hour FROM scans
      WHERE scanned_at >= ${from} AND scanned_at < ${to}) AS timed
GROUP BY depot_id;

-- job booking_profile
-- Distinct counts of many columns.
-- reuses: none
SELECT count(DISTINCT customer_id) AS customer_id_values, count(DISTINCT service_id) AS service_id_values,
       count(DISTINCT origin_id) AS origin_id_values, count(DISTINCT destination_id) AS destination_id_values,
       count(DISTINCT postcode) AS postcode_values, count(DISTINCT price) AS price_values,
       count(DISTINCT insured_value) AS insured_value_values, count(DISTINCT channel) AS channel_values,
       count(DISTINCT instructions) AS instructions_values, count(DISTINCT promised_at) AS promised_at_values
FROM shipments
WHERE booked_at >= ${from} AND booked_at < ${to};
