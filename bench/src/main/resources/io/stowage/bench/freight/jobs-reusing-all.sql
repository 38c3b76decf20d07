-- Jobs whose large inputs already lie as they are needed. Only summaries have to move.

-- job journeys
-- What became of each shipment, by its scans.
SELECT s.shipment_id, s.customer_id, s.service_id, s.destination_id, s.postcode, s.booked_at, s.promised_at, s.price,
       count(*) AS scan_count,
       count(*) FILTER (WHERE c.status = 'exception') AS exceptions,
       max(CASE WHEN c.status = 'delivered' THEN c.scanned_at END) AS delivered_at,
       max(c.elapsed_minutes) AS transit_minutes
FROM shipments s
JOIN scans c ON c.shipment_id = s.shipment_id
WHERE s.booked_at >= ${from} AND s.booked_at < ${to}
GROUP BY s.shipment_id, s.customer_id, s.service_id, s.destination_id, s.postcode, s.booked_at, s.promised_at, s.price;

-- job shipment_loads
-- What each shipment weighs and holds. The two large tables have unequal partition counts.
SELECT s.shipment_id, s.customer_id, s.service_id, s.origin_id, s.destination_id, s.postcode, s.price,
       count(*) AS parcel_count,
       CAST(sum(p.weight_kg) AS DECIMAL(12, 3)) AS weight_kg,
       CAST(sum(p.volume_litres) AS BIGINT) AS volume_litres,
       bool_or(m.hazardous) AS hazardous,
       bool_or(m.perishable) AS perishable
FROM shipments s
JOIN parcels p ON p.shipment_id = s.shipment_id
JOIN commodities m ON m.commodity_id = p.commodity_id
WHERE s.booked_at >= ${from} AND s.booked_at < ${to}
GROUP BY s.shipment_id, s.customer_id, s.service_id, s.origin_id, s.destination_id, s.postcode, s.price;

-- job latest_scans
-- Where each shipment was last seen. The order wanted is the reverse of the one stored.
SELECT shipment_id, scanned_at, status, depot_id
FROM (SELECT shipment_id, scanned_at, status, depot_id,
             row_number() OVER (PARTITION BY shipment_id ORDER BY scanned_at DESC) AS recency
      FROM scans
      WHERE scanned_at >= ${from} AND scanned_at < ${to}) AS ranked
WHERE recency = 1;

-- job connections
-- Each change of vehicle, and whether there was time enough for it.
SELECT shipment_id, leg_no, from_depot_id AS depot_id, inbound_vehicle_id, vehicle_id, departed_at, delay_so_far,
       inbound_at + INTERVAL '${between(15, 90)}' MINUTE > departed_at AS tight
FROM (SELECT shipment_id, leg_no, from_depot_id, vehicle_id, departed_at,
             lag(arrived_at) OVER (PARTITION BY shipment_id ORDER BY leg_no) AS inbound_at,
             lag(vehicle_id) OVER (PARTITION BY shipment_id ORDER BY leg_no) AS inbound_vehicle_id,
             CAST(sum(delay_minutes) OVER (PARTITION BY shipment_id ORDER BY leg_no) AS BIGINT) AS delay_so_far
      FROM legs
      WHERE departed_at >= ${from} AND departed_at < ${to}) AS chained
WHERE inbound_at IS NOT NULL;

-- job trip_telemetry
-- The sensors' summary of each trip.
SELECT t.vehicle_id, t.trip_id, t.driver_id, t.departed_at, t.distance_km, t.tolls,
       count(*) AS reading_count,
       count(*) FILTER (WHERE r.speed_kmh > ${between(85, 100)}) AS speeding,
       max(r.speed_kmh) AS top_speed,
       avg(r.fuel_percent) AS mean_fuel,
       max(r.cargo_celsius) AS warmest
FROM trips t
JOIN readings r ON r.vehicle_id = t.vehicle_id AND r.trip_id = t.trip_id
WHERE t.departed_at >= ${from} AND t.departed_at < ${to} AND r.read_at >= ${from}
GROUP BY t.vehicle_id, t.trip_id, t.driver_id, t.departed_at, t.distance_km, t.tolls;

-- job cold_chain_breaches
-- Trips on which the cargo stayed too warm for three readings running.
SELECT vehicle_id, trip_id, min(read_at) AS warm_since, max(cargo_celsius) AS warmest, bool_or(door_open) AS door_was_open
FROM (SELECT vehicle_id, trip_id, read_at, cargo_celsius, door_open,
             min(cargo_celsius) OVER (PARTITION BY vehicle_id ORDER BY read_at
                                      ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS sustained
      FROM readings
      WHERE cargo_celsius IS NOT NULL AND read_at >= ${from} AND read_at < ${to}) AS smoothed
WHERE sustained > ${between(5, 8)}
GROUP BY vehicle_id, trip_id;

-- job customer_billing
-- What each customer was billed, in euros. The stored key is skewed.
SELECT c.customer_id, c.segment, c.home_depot_id, c.credit_limit,
       count(*) AS invoice_count,
       CAST(sum(i.amount * x.to_euro) AS DECIMAL(20, 6)) AS billed_euros,
       max(i.issued_on) AS last_billed_on
FROM customers c
JOIN invoices i ON i.customer_id = c.customer_id
JOIN exchange_rates x ON x.rate_date = i.issued_on AND x.currency = i.currency
WHERE i.issued_on >= ${from} AND i.issued_on < ${to}
GROUP BY c.customer_id, c.segment, c.home_depot_id, c.credit_limit;

-- job daily_cash
-- Money in and fuel money out by day, from two tables whose date ranges nest.
WITH received AS (
       SELECT p.paid_on, count(DISTINCT p.customer_id) AS payers, sum(p.amount * x.to_euro) AS euros
       FROM payments p
       JOIN exchange_rates x ON x.rate_date = p.paid_on AND x.currency = p.currency
       WHERE p.paid_on >= ${from} AND p.paid_on < ${to}
       GROUP BY p.paid_on),
     spent AS (
       SELECT purchased_on, count(DISTINCT vehicle_id) AS vehicles_fuelled, sum(amount) AS euros
       FROM fuel_purchases
       WHERE purchased_on >= ${from} AND purchased_on < ${to}
       GROUP BY purchased_on)
SELECT coalesce(r.paid_on, s.purchased_on) AS cash_date, r.payers, s.vehicles_fuelled,
       r.euros AS received_euros, s.euros AS fuel_euros
FROM received r
FULL JOIN spent s ON s.purchased_on = r.paid_on;

-- job late_deliveries
-- Shipments that broke their promise, with the leg most to blame and the refund owed.
SELECT shipment_id, customer_id, promised_at, delivered_at, refund, from_depot_id AS blamed_depot_id, delay_minutes
FROM (SELECT j.shipment_id, j.customer_id, j.promised_at, j.delivered_at, l.from_depot_id, l.delay_minutes,
             j.price * v.late_refund_share AS refund,
             row_number() OVER (PARTITION BY j.shipment_id ORDER BY l.delay_minutes DESC, l.leg_no) AS blame
      FROM ${output(journeys)} j
      JOIN legs l ON l.shipment_id = j.shipment_id
      JOIN services v ON v.service_id = j.service_id
      WHERE j.delivered_at > j.promised_at + INTERVAL '${between(1, 90)}' MINUTE) AS ranked
WHERE blame = 1;

-- job rated_shipments
-- What each shipment should cost by the tariff.
SELECT l.shipment_id, l.customer_id, l.price, l.weight_kg,
       o.region_id <> d.region_id AS crosses_regions,
       CAST(t.base_price + t.price_per_kg * l.weight_kg
            + CASE WHEN l.hazardous THEN ${between(10, 40)} ELSE 0 END AS DECIMAL(16, 5)) AS tariff_price
FROM ${output(shipment_loads)} l
JOIN tariffs t ON t.service_id = l.service_id AND l.weight_kg >= t.from_kg AND l.weight_kg < t.to_kg
JOIN depots o ON o.depot_id = l.origin_id
JOIN depots d ON d.depot_id = l.destination_id;

-- job stalled_shipments
-- Undelivered shipments that no vehicle has picked up since their last scan.
SELECT s.shipment_id, s.customer_id, s.promised_at, c.scanned_at, c.status, d.depot_name, upper(s.instructions) AS instructions
FROM ${output(latest_scans)} c
JOIN shipments s ON s.shipment_id = c.shipment_id
LEFT JOIN depots d ON d.depot_id = c.depot_id
WHERE c.status NOT IN ('delivered', 'returned')
  AND s.service_id <= ${between(3, 5)}
  AND NOT EXISTS (SELECT 1 FROM legs l WHERE l.shipment_id = c.shipment_id AND l.departed_at > c.scanned_at);

-- job vehicle_scorecards
-- How each vehicle was driven.
SELECT v.vehicle_id, v.plate, v.kind, v.base_depot_id,
       count(t.trip_id) AS trip_count,
       count(DISTINCT t.driver_id) AS driver_count,
       CAST(sum(t.distance_km) AS BIGINT) AS distance_km,
       CAST(sum(t.speeding) AS BIGINT) AS speeding,
       stddev_samp(t.top_speed) AS top_speed_spread
FROM vehicles v
LEFT JOIN ${output(trip_telemetry)} t ON t.vehicle_id = v.vehicle_id
WHERE v.built_in >= ${between(2010, 2014)}
GROUP BY v.vehicle_id, v.plate, v.kind, v.base_depot_id;

-- job credit_exposure
-- For customers near their limit, the running total of their invoices after contract discounts.
SELECT i.customer_id, i.invoice_id, i.issued_on, k.discount,
       sum(i.amount * (1 - coalesce(k.discount, 0)))
         OVER (PARTITION BY i.customer_id ORDER BY i.issued_on) AS billed_to_date
FROM invoices i
LEFT JOIN contracts k ON k.customer_id = i.customer_id AND i.issued_on >= k.valid_from
                     AND (k.valid_until IS NULL OR i.issued_on < k.valid_until)
WHERE i.issued_on >= ${from} AND i.issued_on < ${to}
  AND i.customer_id IN (SELECT customer_id FROM ${output(customer_billing)}
                        WHERE credit_limit IS NULL OR billed_euros * ${between(2, 6)} > credit_limit);

-- job timelines
-- One numbered list of events for each shipment that had a tight connection.
WITH events AS (
       SELECT shipment_id, scanned_at AS happened_at, status AS happening, depot_id
       FROM scans
       WHERE scanned_at >= ${from}
       UNION ALL
       SELECT shipment_id, departed_at, 'transferred', depot_id FROM ${output(connections)})
SELECT shipment_id, happened_at, happening, depot_id,
       rank() OVER (PARTITION BY shipment_id ORDER BY happened_at) AS event_no
FROM events
WHERE shipment_id IN (SELECT shipment_id FROM ${output(connections)} WHERE tight);

-- job problem_trips
-- The worst few trips of each vehicle.
SELECT vehicle_id, trip_id, driver_id, departed_at, speeding, warm_since, badness
FROM (SELECT t.vehicle_id, t.trip_id, t.driver_id, t.departed_at, t.speeding, b.warm_since,
             dense_rank() OVER (PARTITION BY t.vehicle_id
                                ORDER BY t.speeding + CASE WHEN b.trip_id IS NULL THEN 0 ELSE 10 END DESC) AS badness
      FROM ${output(trip_telemetry)} t
      LEFT JOIN ${output(cold_chain_breaches)} b ON b.vehicle_id = t.vehicle_id AND b.trip_id = t.trip_id) AS ranked
WHERE badness <= ${between(1, 3)};

-- job spoiled_cargo
-- Perishable parcels that rode on a trip whose cooling failed: from vehicles back to shipments.
-- The breaches are few enough to broadcast.
SELECT s.shipment_id, s.customer_id, p.barcode, m.category, s.insured_value, max(b.warmest) AS warmest
FROM ${output(cold_chain_breaches)} b
JOIN legs l ON l.vehicle_id = b.vehicle_id AND l.trip_id = b.trip_id
JOIN shipments s ON s.shipment_id = l.shipment_id
JOIN parcels p ON p.shipment_id = s.shipment_id
JOIN commodities m ON m.commodity_id = p.commodity_id
WHERE m.perishable OR m.category = ${pick(food pharma)}
GROUP BY s.shipment_id, s.customer_id, p.barcode, m.category, s.insured_value;

-- job shipment_dossiers
-- Everything known about each shipment, in one row. A large job.
WITH carriage AS (
       SELECT shipment_id, count(*) AS leg_count, sum(distance_km) AS distance_km, sum(leg_cost) AS carriage_cost,
              count(*) FILTER (WHERE vehicle_id IS NULL) AS subcontracted
       FROM legs
       WHERE departed_at >= ${from}
       GROUP BY shipment_id),
     transfers AS (
       SELECT shipment_id, count(*) FILTER (WHERE tight) AS tight_connections, max(delay_so_far) AS total_delay
       FROM ${output(connections)}
       GROUP BY shipment_id),
     main_goods AS (
       SELECT shipment_id, category
       FROM (SELECT p.shipment_id, m.category,
                    row_number() OVER (PARTITION BY p.shipment_id ORDER BY p.weight_kg DESC, p.parcel_no) AS heaviness
             FROM parcels p
             JOIN commodities m ON m.commodity_id = p.commodity_id) AS ranked
       WHERE heaviness = 1)
SELECT j.shipment_id, j.customer_id, v.service_name, r.region_name, g.category, j.transit_minutes,
       c.leg_count, c.distance_km, c.subcontracted, t.tight_connections, t.total_delay, p.tariff_price,
       z.status AS last_status,
       j.price - c.carriage_cost - coalesce(d.refund, 0) AS margin
FROM ${output(journeys)} j
JOIN carriage c ON c.shipment_id = j.shipment_id
JOIN main_goods g ON g.shipment_id = j.shipment_id
JOIN services v ON v.service_id = j.service_id
JOIN depots e ON e.depot_id = j.destination_id
JOIN regions r ON r.region_id = e.region_id
LEFT JOIN transfers t ON t.shipment_id = j.shipment_id
LEFT JOIN ${output(rated_shipments)} p ON p.shipment_id = j.shipment_id
LEFT JOIN ${output(latest_scans)} z ON z.shipment_id = j.shipment_id
LEFT JOIN ${output(late_deliveries)} d ON d.shipment_id = j.shipment_id
WHERE r.division <> ${pick(north east south west)};
