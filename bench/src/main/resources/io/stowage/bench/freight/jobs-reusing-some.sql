-- Jobs in which stored layouts serve some large steps, while others need rows moved.

-- job customer_volumes
-- Tonnage by customer and month: joined by shipment, grouped by customer.
SELECT s.customer_id, c.segment, CAST(date_trunc('month', s.booked_at) AS DATE) AS booked_month,
       count(DISTINCT s.shipment_id) AS shipment_count,
       CAST(sum(p.weight_kg) AS DECIMAL(18, 3)) AS weight_kg
FROM shipments s
JOIN parcels p ON p.shipment_id = s.shipment_id
JOIN customers c ON c.customer_id = s.customer_id
WHERE s.booked_at >= ${from} AND s.booked_at < ${to}
GROUP BY s.customer_id, c.segment, CAST(date_trunc('month', s.booked_at) AS DATE);

-- job lane_performance
-- Punctuality and reach of each lane between two depots.
SELECT l.from_depot_id, l.to_depot_id, s.service_id,
       count(*) AS leg_count,
       count(DISTINCT s.customer_id) AS customer_count,
       avg(l.delay_minutes) AS mean_delay,
       sum(l.leg_cost) / sum(l.distance_km) AS cost_per_km
FROM legs l
JOIN shipments s ON s.shipment_id = l.shipment_id
WHERE l.departed_at >= ${from} AND l.departed_at < ${to} AND s.channel <> ${pick(portal phone)}
GROUP BY l.from_depot_id, l.to_depot_id, s.service_id
HAVING count(*) >= ${between(1, 3)};

-- job billing_audit
-- Invoices that differ from their booking or their lines. The three tables have three different keys.
SELECT i.invoice_id, i.customer_id, s.shipment_id, s.price, i.amount, n.carriage, n.surcharges
FROM invoices i
JOIN shipments s ON s.shipment_id = i.shipment_id
JOIN (SELECT invoice_id,
             sum(amount) FILTER (WHERE charge = 'carriage') AS carriage,
             sum(amount) FILTER (WHERE charge <> 'carriage') AS surcharges
      FROM invoice_lines
      WHERE posted_on >= ${from} AND posted_on < ${to}
      GROUP BY invoice_id) AS n ON n.invoice_id = i.invoice_id
WHERE i.issued_on >= ${from} AND i.issued_on < ${to}
  AND (abs(i.amount - s.price) > ${between(1, 2)} OR n.surcharges > ${between(2, 5)} * n.carriage);

-- job trip_loads
-- What each trip carried: joined by shipment, then by a skewed vehicle.
SELECT t.vehicle_id, t.trip_id, t.driver_id,
       count(*) AS parcel_count,
       CAST(sum(p.weight_kg * l.distance_km) AS DECIMAL(24, 3)) AS kg_km,
       max(l.delay_minutes) AS worst_delay
FROM legs l
JOIN parcels p ON p.shipment_id = l.shipment_id
JOIN trips t ON t.vehicle_id = l.vehicle_id AND t.trip_id = l.trip_id
WHERE l.departed_at >= ${from} AND l.departed_at < ${to}
GROUP BY t.vehicle_id, t.trip_id, t.driver_id;

-- job claim_rates
-- Claims against shipments by division, service and postcode, with subtotals.
SELECT r.division, s.service_id, s.postcode,
       count(*) AS shipment_count,
       count(k.claim_id) AS claim_count,
       sum(k.claimed) AS claimed,
       sum(least(k.claimed, coalesce(s.insured_value, 0))) FILTER (WHERE k.claim_id IS NOT NULL) AS covered
FROM shipments s
LEFT JOIN claims k ON k.shipment_id = s.shipment_id AND k.reason <> ${pick(late lost spoiled)}
JOIN depots d ON d.depot_id = s.destination_id
JOIN regions r ON r.region_id = d.region_id
WHERE s.booked_at >= ${from} AND s.booked_at < ${to}
  AND EXISTS (SELECT 1 FROM scans c WHERE c.shipment_id = s.shipment_id AND c.status IN ('exception', 'held', 'returned'))
GROUP BY ROLLUP (r.division, s.service_id, s.postcode);

-- job settlements
-- How much of each invoice was paid. Invoices lie by customer, payments by date.
SELECT i.customer_id, i.invoice_id, i.due_on, i.currency,
       CAST(i.amount - coalesce(sum(p.amount), 0) AS DECIMAL(14, 2)) AS outstanding,
       max(p.paid_on) AS last_paid_on
FROM invoices i
LEFT JOIN payments p ON p.customer_id = i.customer_id AND p.invoice_id = i.invoice_id AND p.paid_on >= ${from}
WHERE i.issued_on >= ${from} AND i.issued_on < ${to}
GROUP BY i.customer_id, i.invoice_id, i.due_on, i.currency, i.amount;

-- job longest_waits
-- The longest waits at each depot on each day: one window by shipment, the next by depot.
WITH waits AS (
       SELECT shipment_id, depot_id, scanned_at, CAST(scanned_at AS DATE) AS scanned_on,
              lead(elapsed_minutes) OVER (PARTITION BY shipment_id ORDER BY scanned_at) - elapsed_minutes AS waited_minutes
       FROM scans
       WHERE scanned_at >= ${from} AND scanned_at < ${to})
SELECT depot_id, scanned_on, shipment_id, waited_minutes, place
FROM (SELECT depot_id, scanned_on, shipment_id, waited_minutes,
             rank() OVER (PARTITION BY depot_id, scanned_on ORDER BY waited_minutes DESC) AS place
      FROM waits
      WHERE waited_minutes IS NOT NULL AND depot_id IS NOT NULL) AS ranked
WHERE place <= ${between(3, 10)};

-- job service_levels
-- How punctually each customer was served.
SELECT c.customer_id, c.customer_name, c.segment,
       count(*) AS shipment_count,
       count(*) FILTER (WHERE j.delivered_at <= j.promised_at) AS on_time,
       count(DISTINCT j.postcode) AS postcodes,
       avg(j.transit_minutes) AS mean_transit_minutes
FROM ${output(journeys)} j
JOIN customers c ON c.customer_id = j.customer_id
WHERE c.joined_on < DATE '2024-01-01' - INTERVAL '${between(1, 90)}' DAY
GROUP BY c.customer_id, c.customer_name, c.segment;

-- job revenue_leaks
-- Shipments billed well below the tariff, or not at all, with what they cost to carry.
SELECT r.shipment_id, r.customer_id, i.invoice_id, r.tariff_price, i.amount,
       (SELECT sum(l.leg_cost) FROM legs l WHERE l.shipment_id = r.shipment_id) AS carriage_cost
FROM ${output(rated_shipments)} r
LEFT JOIN invoices i ON i.shipment_id = r.shipment_id
WHERE r.crosses_regions AND (i.invoice_id IS NULL OR i.amount * 100 < r.tariff_price * ${between(60, 90)});

-- job fuel_outliers
-- Fuel purchases far above the vehicle's own average.
SELECT vehicle_id, plate, kind, purchase_id, purchased_on, litres, 1.0 * total_litres / distance_km AS litres_per_km
FROM (SELECT v.vehicle_id, v.plate, v.kind, v.distance_km, f.purchase_id, f.purchased_on, f.litres,
             sum(f.litres) OVER (PARTITION BY v.vehicle_id) AS total_litres,
             count(*) OVER (PARTITION BY v.vehicle_id) AS purchases
      FROM ${output(vehicle_scorecards)} v
      JOIN fuel_purchases f ON f.vehicle_id = v.vehicle_id
      WHERE f.purchased_on >= ${from} AND f.purchased_on < ${to} AND v.trip_count > 0) AS totalled
WHERE litres * purchases * 10 > total_litres * ${between(12, 16)};

-- job anxious_recipients
-- How often late shipments were looked up once they were overdue.
SELECT d.shipment_id, d.customer_id, d.blamed_depot_id, d.refund,
       count(v.view_id) AS view_count,
       count(DISTINCT v.visitor) AS visitors,
       min(v.viewed_at) AS first_viewed_at
FROM ${output(late_deliveries)} d
LEFT JOIN tracking_views v ON v.shipment_id = d.shipment_id AND v.viewed_at > d.promised_at
                          AND v.url NOT LIKE '%/' || ${pick(map proof redirect)} || '?%'
GROUP BY d.shipment_id, d.customer_id, d.blamed_depot_id, d.refund;

-- job account_reviews
-- One row for each account manager's customer, drawn from all over the night. A large job.
WITH volumes AS (
       SELECT customer_id, sum(shipment_count) AS shipment_count, max(weight_kg) AS peak_month_kg
       FROM ${output(customer_volumes)}
       GROUP BY customer_id),
     debts AS (
       SELECT customer_id, sum(outstanding) AS overdue
       FROM ${output(settlements)}
       WHERE outstanding > 0 AND due_on < ${to}
       GROUP BY customer_id),
     complaints AS (
       SELECT customer_id, count(*) AS claim_count, sum(paid_out) AS paid_out
       FROM claims
       WHERE filed_on >= ${from}
       GROUP BY customer_id),
     favourite_lanes AS (
       SELECT customer_id, destination_id
       FROM (SELECT customer_id, destination_id,
                    row_number() OVER (PARTITION BY customer_id ORDER BY count(*) DESC, destination_id) AS preference
             FROM shipments
             WHERE booked_at >= ${from}
             GROUP BY customer_id, destination_id) AS ranked
       WHERE preference = 1),
     commitments AS (
       SELECT customer_id, sum(committed_shipments) AS committed_shipments FROM contracts GROUP BY customer_id)
SELECT b.customer_id, b.segment, r.region_name, b.billed_euros, v.shipment_count, v.peak_month_kg, m.committed_shipments,
       d.overdue, k.claim_count, k.paid_out, f.destination_id AS favourite_destination_id,
       1.0 * s.on_time / s.shipment_count AS on_time_share,
       rank() OVER (PARTITION BY r.region_name, b.segment ORDER BY b.billed_euros DESC) AS place
FROM ${output(customer_billing)} b
JOIN depots h ON h.depot_id = b.home_depot_id
JOIN regions r ON r.region_id = h.region_id
LEFT JOIN volumes v ON v.customer_id = b.customer_id
LEFT JOIN debts d ON d.customer_id = b.customer_id
LEFT JOIN complaints k ON k.customer_id = b.customer_id
LEFT JOIN favourite_lanes f ON f.customer_id = b.customer_id
LEFT JOIN commitments m ON m.customer_id = b.customer_id
LEFT JOIN ${output(service_levels)} s ON s.customer_id = b.customer_id;

-- job depot_accounts
-- Each depot's work and costs, from the fleet, the drivers and the floor. A large job.
WITH fleet AS (
       SELECT v.base_depot_id AS depot_id, 'tolls' AS item, count(*) AS quantity, sum(t.tolls) AS amount
       FROM ${output(trip_telemetry)} t
       JOIN ${output(trip_loads)} l ON l.vehicle_id = t.vehicle_id AND l.trip_id = t.trip_id
       JOIN vehicles v ON v.vehicle_id = t.vehicle_id
       WHERE l.parcel_count >= ${between(1, 4)}
       GROUP BY v.base_depot_id),
     fuel AS (
       SELECT v.base_depot_id, 'fuel', count(DISTINCT f.vehicle_id), sum(f.amount)
       FROM fuel_purchases f
       JOIN vehicles v ON v.vehicle_id = f.vehicle_id
       WHERE f.purchased_on >= ${from} AND f.purchased_on < ${to}
       GROUP BY v.base_depot_id),
     wages AS (
       SELECT d.base_depot_id, 'wages', count(DISTINCT s.driver_id), sum(d.hourly_wage * 8)
       FROM shifts s
       JOIN drivers d ON d.driver_id = s.driver_id
       WHERE s.shift_date >= ${from} AND s.shift_date < ${to}
       GROUP BY d.base_depot_id),
     subcontracting AS (
       SELECT l.from_depot_id, 'subcontracting', count(DISTINCT s.customer_id), sum(l.leg_cost)
       FROM legs l
       JOIN shipments s ON s.shipment_id = l.shipment_id
       WHERE l.vehicle_id IS NULL AND s.booked_at >= ${from} AND s.booked_at < ${to}
       GROUP BY l.from_depot_id),
     items AS (
       SELECT * FROM fleet UNION ALL SELECT * FROM fuel UNION ALL SELECT * FROM wages UNION ALL SELECT * FROM subcontracting)
SELECT r.region_name, d.depot_name, i.item, i.quantity, i.amount,
       i.amount / sum(i.amount) OVER (PARTITION BY r.region_name, i.item) AS share_of_region
FROM items i
JOIN depots d ON d.depot_id = i.depot_id
JOIN regions r ON r.region_id = d.region_id;
