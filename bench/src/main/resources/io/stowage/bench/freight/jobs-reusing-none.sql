-- Jobs whose keys no stored layout serves. Their large inputs have to move.

-- job visits
-- The web log, cut into visits wherever a visitor paused. Robots make the key skewed.
WITH marked AS (
       SELECT visitor, view_id, viewed_at, shipment_id, url,
              CASE WHEN lag(viewed_at) OVER (PARTITION BY visitor ORDER BY viewed_at, view_id)
                        + INTERVAL '${between(20, 60)}' MINUTE >= viewed_at THEN 0 ELSE 1 END AS starts_visit
       FROM tracking_views
       WHERE viewed_at >= ${from} AND viewed_at < ${to}),
     numbered AS (
       SELECT visitor, viewed_at, shipment_id, url,
              CAST(sum(starts_visit) OVER (PARTITION BY visitor ORDER BY viewed_at, view_id) AS BIGINT) AS visit_no
       FROM marked)
SELECT visitor, visit_no, min(viewed_at) AS started_at, count(*) AS view_count, count(DISTINCT shipment_id) AS shipment_count,
       bool_or(url LIKE '%/redirect%') AS redirected
FROM numbered
GROUP BY visitor, visit_no;

-- job scanner_activity
-- The working day of each scanner. Scans made on the road all fall under NULL.
SELECT scanner_id, CAST(scanned_at AS DATE) AS scanned_on,
       count(*) AS scan_count,
       count(*) FILTER (WHERE status = ${pick(exception sorted arrived)}) AS flagged,
       count(DISTINCT EXTRACT(HOUR FROM scanned_at)) AS active_hours,
       min(scanned_at) AS first_scan_at,
       max(scanned_at) AS last_scan_at
FROM scans
WHERE scanned_at >= ${from} AND scanned_at < ${to}
GROUP BY scanner_id, CAST(scanned_at AS DATE);

-- job tired_drivers
-- Drivers whose last three audited shifts add up to too much.
SELECT d.driver_id, d.driver_name, coalesce(d.agency, 'staff') AS employer, s.shift_date, s.recent_minutes, s.breaks_taken
FROM (SELECT driver_id, shift_date,
             sum(worked_minutes) OVER (PARTITION BY driver_id ORDER BY shift_date
                                       ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS recent_minutes,
             count(break_minutes) OVER (PARTITION BY driver_id ORDER BY shift_date
                                        ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS breaks_taken
      FROM shifts
      WHERE shift_date >= ${from} AND shift_date < ${to}) AS s
JOIN drivers d ON d.driver_id = s.driver_id
WHERE s.recent_minutes > ${between(1100, 1500)};

-- job reused_barcodes
-- Barcodes found on more than one parcel. Nearly every row is a group of its own.
SELECT barcode, count(*) AS parcel_count, min(shipment_id) AS first_shipment_id, max(shipment_id) AS last_shipment_id,
       max(weight_kg) - min(weight_kg) AS weight_gap
FROM parcels
WHERE weight_kg >= ${between(0, 3)}
GROUP BY barcode
HAVING count(*) > 1;

-- job ledger_export
-- ordered: yes
-- The tax office's copy of the ledger, in the order that it prescribes.
SELECT charge, posted_on, amount, invoice_id, line_no, round(amount * coalesce(tax_rate, 0), 2) AS tax
FROM invoice_lines
WHERE posted_on >= ${from} AND posted_on < ${to}
ORDER BY charge, posted_on, amount DESC, invoice_id, line_no;

-- job transit_bands
-- Each delivery's standing among those to the same depot by the same service.
SELECT shipment_id, destination_id, service_id, transit_minutes,
       ntile(${between(4, 20)}) OVER (PARTITION BY destination_id, service_id ORDER BY transit_minutes, shipment_id) AS band,
       count(*) OVER (PARTITION BY destination_id, service_id ORDER BY transit_minutes
                      RANGE BETWEEN 30 PRECEDING AND 30 FOLLOWING) AS deliveries_alike
FROM ${output(journeys)}
WHERE delivered_at IS NOT NULL;

-- job collections_worklist
-- ordered: yes
-- Unpaid invoices, the oldest and largest first.
SELECT due_on, outstanding, invoice_id, customer_id, currency, last_paid_on
FROM ${output(settlements)}
WHERE outstanding > ${between(1, 10)}
ORDER BY due_on, outstanding DESC, invoice_id;

-- job handovers
-- Which vehicles hand over to which, and where.
SELECT depot_id, inbound_vehicle_id, vehicle_id,
       grouping(depot_id) AS all_depots,
       count(*) AS transfers,
       count(*) FILTER (WHERE tight) AS tight_transfers,
       avg(delay_so_far) AS mean_delay
FROM ${output(connections)}
GROUP BY GROUPING SETS ((inbound_vehicle_id, vehicle_id), (depot_id, vehicle_id))
HAVING count(*) >= ${between(1, 3)};

-- job delivery_manifests
-- layout: PARTITIONED BY HASH (postcode) SORTED BY (postcode, shipment_id)
-- Loads handed to the last-mile planners, laid out as they want them.
SELECT postcode, shipment_id, destination_id, parcel_count, weight_kg,
       coalesce(volume_litres, ${between(20, 60)} * parcel_count) AS volume_litres,
       CASE WHEN hazardous THEN 'hazardous' WHEN perishable THEN 'chilled' ELSE 'general' END AS handling
FROM ${output(shipment_loads)};

-- job new_markets
-- Postcodes that a customer has begun to ship to.
SELECT customer_id, postcode FROM ${output(journeys)} WHERE service_id >= ${between(0, 3)}
EXCEPT
SELECT customer_id, postcode FROM shipments WHERE booked_at < ${to} - INTERVAL '${between(7, 21)}' DAY;
