-- A year of a freight company: about 20 million rows at scale 1.
-- A table with several rows for each parent deals a fixed number of slots to each, and keeps some of them.
-- The placeholders id, id_column, text, own_text, moment, cost and present mark what differs in the wide variant: see FreightValues.java.

-- table regions
-- layout: REPLICATED SORTED BY (region_id)
SELECT CAST(i AS INTEGER) AS region_id,
       'Region ' || CAST(i + 1 AS VARCHAR) AS region_name,
       CASE i % 4 WHEN 0 THEN 'north' WHEN 1 THEN 'east' WHEN 2 THEN 'south' ELSE 'west' END AS division
FROM ${rows(12)};

-- table depots
-- layout: REPLICATED SORTED BY (depot_id)
SELECT CAST(i AS INTEGER) AS depot_id,
       'Depot ' || UPPER(SUBSTR(MD5(CAST(i AS VARCHAR)), 1, 6)) AS depot_name,
       CAST(i / 20 AS INTEGER) AS region_id,
       CAST(4 + ${heavy(docks, i, 120)} AS SMALLINT) AS docks,
       ${chance(cold_store, i, 35)} AS has_cold_store
FROM ${rows(${depots})};

-- table services
-- layout: REPLICATED SORTED BY (service_id)
SELECT CAST(i AS SMALLINT) AS service_id,
       CASE i WHEN 0 THEN 'same day' WHEN 1 THEN 'overnight' WHEN 2 THEN 'express' WHEN 3 THEN 'priority'
              WHEN 4 THEN 'standard' ELSE 'economy' END AS service_name,
       CAST((50 - 10 * i) * 0.01 AS DECIMAL(4, 2)) AS late_refund_share
FROM ${rows(6)};

-- table commodities
-- layout: REPLICATED SORTED BY (commodity_id)
SELECT CAST(i AS INTEGER) AS commodity_id,
       ${one_of(category, i, food food pharma machinery textiles electronics chemicals furniture)} AS category,
       ${chance(hazardous, i, 12)} AS hazardous,
       ${chance(perishable, i, 25)} AS perishable
FROM ${rows(96)};

-- table tariffs
-- layout: REPLICATED SORTED BY (service_id, from_kg)
SELECT CAST(service_id AS SMALLINT) AS service_id,
       CAST(band * band * band * 5 AS INTEGER) AS from_kg,
       CAST((band + 1) * (band + 1) * (band + 1) * 5 AS INTEGER) AS to_kg,
       CAST((600 + 50 * band) * 0.01 AS DECIMAL(8, 2)) AS base_price,
       CAST((20 - band) * (8 - service_id) * 0.01 AS DECIMAL(6, 2)) AS price_per_kg
FROM (SELECT i / 10 AS service_id, i % 10 AS band FROM ${rows(60)}) AS bands;

-- table exchange_rates
-- layout: REPLICATED SORTED BY (rate_date, currency)
SELECT ${date(i / 5 * 1440)} AS rate_date,
       CASE i % 5 WHEN 0 THEN 'EUR' WHEN 1 THEN 'GBP' WHEN 2 THEN 'CHF' WHEN 3 THEN 'PLN' ELSE 'SEK' END AS currency,
       CAST((CASE i % 5 WHEN 0 THEN 10000 WHEN 1 THEN 11600 WHEN 2 THEN 10400 WHEN 3 THEN 2300 ELSE 850 END
             + CASE i % 5 WHEN 0 THEN 0 ELSE ${uniform(rate, i, 60)} END) * 0.0001 AS DECIMAL(6, 4)) AS to_euro
FROM ${rows(500, 5)};

-- table customers
-- layout: PARTITIONED BY HASH (customer_id) SORTED BY (customer_id)
SELECT ${id_column(customer_id)},
       'Shipper ' || UPPER(SUBSTR(MD5(CAST(customer_id AS VARCHAR)), 1, 10)) AS customer_name,
       ${one_of(segment, customer_id, retail retail retail wholesale wholesale industry health public)} AS segment,
       CAST(${home_depot} AS INTEGER) AS home_depot_id,
       ${currency} AS currency,
       CASE WHEN ${chance(vetted, customer_id, 85)}
            THEN CAST(1000 * (1 + ${heavy(credit, customer_id, 500)}) AS DECIMAL(12, 2)) END AS credit_limit,
       ${date(-1440 * ${uniform(joined, customer_id, 3000)})} AS joined_on
FROM (SELECT i AS customer_id FROM ${rows(${customers})}) AS ids;

-- table contracts
-- layout: PARTITIONED BY HASH (customer_id) PARTITIONS ${partitions(8)} SORTED BY (customer_id, valid_from)
SELECT ${id(i / 4)} AS customer_id,
       ${date(i % 4 * 92 * 1440)} AS valid_from,
       CASE WHEN i % 4 < 3 THEN ${date((i % 4 + 1) * 92 * 1440)} END AS valid_until,
       CAST(${uniform(discount, i, 25)} * 0.01 AS DECIMAL(4, 2)) AS discount,
       CAST(10 * (1 + ${heavy(commitment, i, 200)}) AS INTEGER) AS committed_shipments
FROM ${rows(${customers}, 4)}
WHERE ${chance(signed, i, 55)};

-- table vehicles
-- layout: PARTITIONED BY HASH (vehicle_id) PARTITIONS ${partitions(6)} SORTED BY (vehicle_id)
SELECT CAST(vehicle_id AS INTEGER) AS vehicle_id,
       UPPER(SUBSTR(MD5('plate' || CAST(vehicle_id AS VARCHAR)), 1, 8)) AS plate,
       kind,
       CAST(CASE kind WHEN 'van' THEN 1200 ELSE 12000 END * (1 + ${uniform(axles, vehicle_id, 2)}) AS INTEGER) AS capacity_kg,
       CAST(${zipf(base, vehicle_id, ${depots})} AS INTEGER) AS base_depot_id,
       CAST(2010 + ${uniform(built, vehicle_id, 14)} AS SMALLINT) AS built_in
FROM (SELECT vehicle_id, ${vehicle_kind} AS kind FROM (SELECT i AS vehicle_id FROM ${rows(${vehicles})}) AS ids) AS fleet;

-- table drivers
-- layout: UNPARTITIONED
SELECT ${id(i)} AS driver_id,
       'Driver ' || UPPER(SUBSTR(MD5('driver' || CAST(i AS VARCHAR)), 1, 8)) AS driver_name,
       CAST(${zipf(driver_base, i, ${depots})} AS INTEGER) AS base_depot_id,
       CAST((1600 + ${uniform(wage, i, 1400)}) * 0.01 AS DECIMAL(6, 2)) AS hourly_wage,
       CASE WHEN ${chance(agency, i, 20)} THEN ${one_of(agency_name, i, Roadcrew Haulhands Flexdrive)} END AS agency
FROM ${rows(${drivers})};

-- table shipments
-- layout: PARTITIONED BY HASH (shipment_id) SORTED BY (shipment_id)
WITH ids AS (SELECT i AS shipment_id FROM ${rows(${shipments})}),
     booked AS (SELECT shipment_id, ${booking} FROM ids)
SELECT ${id_column(shipment_id)},
       ${id_column(customer_id)},
       CAST(service_id AS SMALLINT) AS service_id,
       CAST(${origin} AS INTEGER) AS origin_id,
       CAST(destination_id AS INTEGER) AS destination_id,
       ${text(CAST(10000 + destination_id * 300 + ${heavy(postcode, shipment_id, 300)} AS VARCHAR))} AS postcode,
       ${moment(shipment_id, booked_minute)} AS booked_at,
       ${timestamp(booked_minute + 240 + leg_count * ${pace})} AS promised_at,
       CAST(${price_cents} * 0.01 AS DECIMAL(12, 2)) AS price,
       CASE WHEN ${chance(insured, shipment_id, 30)}
            THEN CAST(grams / 100 * (5 + ${uniform(worth, shipment_id, 60)}) AS DECIMAL(12, 2)) END AS insured_value,
       ${one_of(channel, shipment_id, api api api portal portal phone)} AS channel,
       CASE WHEN ${chance(noted, shipment_id, 25)}
            THEN ${one_of(note, shipment_id, Fragile Call Leave Keep Ring)} || ' '
                 || ${one_of(note_end, shipment_id, upright ahead outside cool twice)} || ', gate '
                 || CAST(${uniform(gate, shipment_id, 400)} AS VARCHAR) END AS instructions
FROM booked;

-- table parcels
-- layout: PARTITIONED BY HASH (shipment_id) PARTITIONS ${partitions(12)} SORTED BY (shipment_id, parcel_no)
-- One label in a hundred repeats the barcode of another parcel.
WITH slots AS (SELECT i, i / 3 AS shipment_id, i % 3 + 1 AS parcel_no FROM ${rows(${shipments}, 3)}),
     booked AS (SELECT i, shipment_id, parcel_no, ${booking} FROM slots)
SELECT ${id_column(shipment_id)},
       CAST(parcel_no AS SMALLINT) AS parcel_no,
       ${text(SUBSTR(MD5(CAST(CASE WHEN ${chance(reused, i, 1)} THEN i + 3 * ${heavy(label, i, 9000)} ELSE i END AS VARCHAR)), 1, 14))} AS barcode,
       CAST(CASE WHEN ${chance(usual_goods, i, 80)} THEN ${zipf(trade, customer_id, 96)}
                 ELSE ${uniform(goods, i, 96)} END AS INTEGER) AS commodity_id,
       CAST((grams + ${uniform(packing, i, 400)}) * 0.001 AS DECIMAL(9, 3)) AS weight_kg,
       CASE WHEN ${chance(measured, i, ${present(90)})}
            THEN CAST(1 + grams * (2 + ${uniform(bulk, i, 6)}) / 1000 AS INTEGER) END AS volume_litres
FROM booked
WHERE parcel_no <= parcel_count;

-- table legs
-- layout: PARTITIONED BY HASH (shipment_id) SORTED BY (shipment_id, leg_no)
-- A leg without a vehicle went with a subcontractor.
WITH slots AS (SELECT i, i / 4 AS shipment_id, i % 4 + 1 AS leg_no FROM ${rows(${shipments}, 4)}),
     booked AS (SELECT i, shipment_id, leg_no, ${booking} FROM slots),
     planned AS (
       SELECT booked.*,
              booked_minute + 90 + (leg_no - 1) * ${pace} + ${uniform(loading, i, 60)} AS departed_minute,
              60 + ${uniform(driving, i, 1000)} * (${pace} - 120) / 1000 AS driving_minutes,
              ${heavy(delay, i, 600)} AS delay_minutes,
              CASE WHEN ${chance(own_fleet, i, ${present(92)})} THEN ${zipf(vehicle, i, ${vehicles})} END AS vehicle_id
       FROM booked
       WHERE leg_no <= leg_count)
SELECT ${id_column(shipment_id)},
       CAST(leg_no AS SMALLINT) AS leg_no,
       CAST(CASE WHEN leg_no = 1 THEN ${origin} ELSE ${zipf(hub, i, ${depots})} END AS INTEGER) AS from_depot_id,
       CAST(CASE WHEN leg_no = leg_count THEN destination_id ELSE ${zipf(hub, i + 1, ${depots})} END AS INTEGER) AS to_depot_id,
       CAST(vehicle_id AS INTEGER) AS vehicle_id,
       ${id(LEAST(39, departed_minute / ${tour_minutes}) * ${vehicles} + vehicle_id)} AS trip_id,
       ${moment(i, departed_minute)} AS departed_at,
       ${moment(i, departed_minute + driving_minutes + delay_minutes)} AS arrived_at,
       CAST(driving_minutes * (50 + ${uniform(road, i, 30)}) / 60 AS INTEGER) AS distance_km,
       CAST(delay_minutes AS INTEGER) AS delay_minutes,
       ${cost(i, CAST((50 + driving_minutes / 4 + grams / 200) * 0.01 AS DECIMAL(10, 2)))} AS leg_cost
FROM planned;

-- table scans
-- layout: PARTITIONED BY HASH (shipment_id) SORTED BY (shipment_id, scanned_at)
-- No two scans of a shipment share a time. A scan without a depot was made on the road.
WITH slots AS (SELECT i, i / 11 AS shipment_id, i % 11 + 1 AS scan_no FROM ${rows(${shipments}, 11)}),
     booked AS (SELECT i, shipment_id, scan_no, ${booking} FROM slots),
     counted AS (
       SELECT booked.*,
              leg_count + 1 + ${uniform(scans, shipment_id, 3)}
                + CASE WHEN ${chance(troubled, shipment_id, 2)} THEN 4 ELSE 0 END AS scan_count
       FROM booked),
     placed AS (
       SELECT i, shipment_id, scan_no, scan_count, booked_minute,
              60 + (scan_no - 1) * leg_count * ${pace} / (scan_count - 1) + ${uniform(scan_time, i, 30)}
                + CASE WHEN scan_no = scan_count THEN ${heavy(lateness, shipment_id, 2000)} ELSE 0 END AS elapsed_minutes,
              CASE WHEN scan_no = 1 THEN ${origin}
                   WHEN scan_no = scan_count THEN destination_id
                   WHEN ${chance(at_depot, i, ${present(94)})} THEN ${zipf(scan_hub, i, ${depots})} END AS depot_id
       FROM counted
       WHERE scan_no <= scan_count)
SELECT ${id_column(shipment_id)},
       ${moment(i, booked_minute + elapsed_minutes)} AS scanned_at,
       CAST(elapsed_minutes AS INTEGER) AS elapsed_minutes,
       CASE WHEN scan_no = 1 THEN 'collected'
            WHEN scan_no < scan_count THEN ${one_of(status, i, arrived arrived arrived sorted sorted departed departed departed exception)}
            WHEN ${chance(delivered, shipment_id, 94)} THEN 'delivered'
            ELSE ${one_of(failure, shipment_id, held held returned)} END AS status,
       CAST(depot_id AS INTEGER) AS depot_id,
       ${id(${heavy(scanner, i, ${scaled(200)})} * ${depots} + depot_id)} AS scanner_id
FROM placed;

-- table trips
-- layout: PARTITIONED BY HASH (vehicle_id) SORTED BY (vehicle_id, departed_at)
-- Most trips are driven by the vehicle's regular driver.
WITH ids AS (SELECT i AS trip_id FROM ${rows(${vehicles}, 40)}),
     driven AS (SELECT trip_id, ${trip} FROM ids)
SELECT CAST(vehicle_id AS INTEGER) AS vehicle_id,
       ${id_column(trip_id)},
       ${id(CASE WHEN ${chance(regular, trip_id, 75)} THEN ${uniform(regular_driver, vehicle_id, ${drivers})}
            ELSE ${zipf(relief_driver, trip_id, ${drivers})} END)} AS driver_id,
       ${timestamp(departed_minute)} AS departed_at,
       ${timestamp(departed_minute + trip_minutes)} AS returned_at,
       CAST(trip_km AS INTEGER) AS distance_km,
       CASE WHEN ${chance(tolled, trip_id, 70)}
            THEN ${cost(trip_id, CAST(trip_km * (5 + ${uniform(toll, trip_id, 12)}) * 0.01 AS DECIMAL(10, 2)))} END AS tolls
FROM driven;

-- table readings
-- layout: PARTITIONED BY HASH (vehicle_id) SORTED BY (vehicle_id, read_at)
-- Refrigerated vehicles report most often, and only they report a temperature. On a few trips the cooling fails.
WITH slots AS (SELECT i, i / 24 AS trip_id, i % 24 AS reading_no FROM ${rows(${vehicles}, 960)}),
     driven AS (SELECT i, trip_id, reading_no, ${trip} FROM slots),
     counted AS (
       SELECT driven.*, CASE ${vehicle_kind} WHEN 'reefer' THEN 24 WHEN 'truck' THEN 6 ELSE 4 END AS reading_count
       FROM driven)
SELECT CAST(vehicle_id AS INTEGER) AS vehicle_id,
       ${moment(i, departed_minute + reading_no * trip_minutes / reading_count + ${uniform(read_time, i, 60)})} AS read_at,
       ${id_column(trip_id)},
       CAST(trip_no * 5000 + reading_no * trip_km / reading_count AS INTEGER) AS odometer_km,
       CAST(CASE WHEN ${chance(parked, i, 30)} THEN 0 ELSE 30 + ${uniform(speed, i, 75)} END AS SMALLINT) AS speed_kmh,
       CASE WHEN ${chance(gauge, i, ${present(97)})}
            THEN CAST(400 + ${uniform(fuel, i, 6000)} AS DOUBLE PRECISION) / 64 END AS fuel_percent,
       CASE WHEN reading_count = 24
            THEN CAST((20 + ${uniform(temperature, i, 35)}
                       + CASE WHEN ${chance(broken_cooling, trip_id, 4)} THEN 6 * reading_no ELSE 0 END) * 0.1
                      AS DECIMAL(4, 1)) END AS cargo_celsius,
       ${chance(door, i, 6)} AS door_open
FROM counted
WHERE reading_no < reading_count;

-- table fuel_purchases
-- layout: PARTITIONED BY RANGE (purchased_on) BOUNDS (${day_bounds(12)}) SORTED BY (purchased_on, vehicle_id)
WITH filled AS (SELECT i, i * 366 / ${scaled(300000)} AS day_no, 40 + ${uniform(litres, i, 500)} AS litres FROM ${rows(${scaled(300000)})})
SELECT ${date(day_no * 1440)} AS purchased_on,
       CAST(${uniform(fuelled, i, ${vehicles})} AS INTEGER) AS vehicle_id,
       i AS purchase_id,
       CAST(litres AS INTEGER) AS litres,
       CAST(litres * (150 + day_no / 12 + ${uniform(pump, i, 25)}) * 0.01 AS DECIMAL(10, 2)) AS amount
FROM filled;

-- table shifts
-- layout: PARTITIONED BY RANGE (shift_date) BOUNDS (${day_bounds(24)}) SORTED BY (shift_date, driver_id)
-- One shift in each ten days is audited, and only those are kept.
SELECT ${date((i / ${drivers} * 10 + ${uniform(audited, i, 10)}) * 1440)} AS shift_date,
       ${id(i % ${drivers})} AS driver_id,
       CAST(300 + ${uniform(worked, i, 360)} AS INTEGER) AS worked_minutes,
       CASE WHEN ${chance(rested, i, ${present(88)})} THEN CAST(15 + ${uniform(rest, i, 60)} AS INTEGER) END AS break_minutes
FROM ${rows(${drivers}, 37)}
WHERE ${chance(on_duty, i, 75)};

-- table invoices
-- layout: PARTITIONED BY HASH (customer_id) SORTED BY (customer_id, issued_on)
-- The partitioning key is skewed. A few invoices differ from the price that was booked.
WITH ids AS (SELECT i AS shipment_id FROM ${rows(${shipments})}),
     booked AS (SELECT shipment_id, ${booking} FROM ids WHERE ${invoiced})
SELECT ${id_column(customer_id)},
       ${date(booked_minute + 2880)} AS issued_on,
       ${id(${invoice_number})} AS invoice_id,
       ${id_column(shipment_id)},
       ${date(booked_minute + 1440 * (16 + 15 * ${uniform(terms, customer_id, 3)}))} AS due_on,
       ${currency} AS currency,
       CAST((${price_cents} + CASE WHEN ${chance(misbilled, shipment_id, 6)}
                                   THEN ${uniform(error, shipment_id, 700)} - 300 ELSE 0 END) * 0.01 AS DECIMAL(12, 2)) AS amount
FROM booked;

-- table invoice_lines
-- layout: PARTITIONED BY HASH (invoice_id) PARTITIONS ${partitions(20)} SORTED BY (invoice_id, line_no)
WITH slots AS (SELECT i, i / 3 AS shipment_id, i % 3 + 1 AS line_no FROM ${rows(${shipments}, 3)}),
     booked AS (SELECT i, shipment_id, line_no, ${booking} FROM slots WHERE ${invoiced})
SELECT ${id(${invoice_number})} AS invoice_id,
       CAST(line_no AS SMALLINT) AS line_no,
       ${date(booked_minute + 2880)} AS posted_on,
       CASE WHEN line_no = 1 THEN 'carriage' ELSE ${one_of(charge, i, fuel fuel fuel toll handling customs waiting)} END AS charge,
       CAST(CASE WHEN line_no = 1 THEN ${price_cents} ELSE 50 + 10 * ${heavy(surcharge, i, 900)} END * 0.01 AS DECIMAL(12, 2)) AS amount,
       CASE WHEN ${chance(taxed, customer_id, 80)}
            THEN CAST((19 + ${uniform(vat, customer_id, 7)}) * 0.01 AS DECIMAL(4, 2)) END AS tax_rate
FROM booked
WHERE line_no = 1 OR ${chance(extra_line, i, 40)};

-- table payments
-- layout: PARTITIONED BY RANGE (paid_on) BOUNDS (${day_bounds(24)}) SORTED BY (paid_on)
-- Customers have habits. Some invoices are paid by halves, and some transfers name no invoice.
WITH slots AS (SELECT i, i / 2 AS shipment_id, i % 2 AS instalment FROM ${rows(${shipments}, 2)}),
     booked AS (SELECT i, shipment_id, instalment, ${booking} FROM slots WHERE ${invoiced}),
     paid AS (
       SELECT booked.*,
              CASE WHEN ${chance(by_halves, shipment_id, 8)} THEN 2 ELSE 1 END AS instalments,
              booked_minute + 1440 * (3 + 20 * instalment + ${heavy(habit, customer_id, 40)} + ${heavy(tardy, i, 30)}) AS paid_minute
       FROM booked)
SELECT ${date(paid_minute)} AS paid_on,
       i AS payment_id,
       ${id_column(customer_id)},
       CASE WHEN ${chance(referenced, i, ${present(97)})} THEN ${id(${invoice_number})} END AS invoice_id,
       ${one_of(paid_by, customer_id, transfer transfer transfer debit card)} AS paid_by,
       ${currency} AS currency,
       CAST(${price_cents} / instalments * 0.01 AS DECIMAL(12, 2)) AS amount
FROM paid
WHERE instalment < instalments AND paid_minute < 527040 AND ${chance(honoured, i, 93)};

-- table claims
-- layout: UNPARTITIONED PARTITIONS ${partitions(3)}
WITH ids AS (SELECT i, i * 20 + ${uniform(claimed, i, 20)} AS shipment_id FROM ${rows(${scaled(50000)})}),
     booked AS (SELECT i, shipment_id, ${booking} FROM ids WHERE shipment_id < ${shipments})
SELECT i AS claim_id,
       ${id_column(shipment_id)},
       ${id_column(customer_id)},
       ${date(booked_minute + 1440 * (4 + ${heavy(filing, i, 60)}))} AS filed_on,
       ${one_of(reason, i, damaged damaged late late late lost spoiled)} AS reason,
       CAST(${price_cents} * (1 + ${heavy(damages, i, 40)}) * 0.01 AS DECIMAL(12, 2)) AS claimed,
       CASE WHEN ${chance(settled, i, 65)} THEN CAST(${price_cents} * 0.01 AS DECIMAL(12, 2)) END AS paid_out
FROM booked;

-- table tracking_views
-- layout: UNPARTITIONED
-- The web log. A few visitors are robots, and some views name no shipment.
WITH seen AS (SELECT i, i / 3 AS visit, i / 3 * 3 * 527040 / ${scaled(900000)} AS visit_minute FROM ${rows(${scaled(900000)})})
SELECT i AS view_id,
       ${moment(i, visit_minute + ${heavy(browsing, i, 240)})} AS viewed_at,
       ${text(SUBSTR(MD5(CAST(${zipf(visitor, visit, ${scaled(200000)})} AS VARCHAR)), 1, 16))} AS visitor,
       CASE WHEN ${chance(found, i, ${present(91)})}
            THEN ${id(GREATEST(0, visit_minute * ${shipments} / 527040 - ${heavy(age, visit, ${scaled(16000)})}))} END AS shipment_id,
       ${one_of(device, visit, phone phone phone desktop desktop tablet)} AS device,
       ${own_text(i, '/track/' || ${one_of(page, i, status status status map eta proof redirect)}
         || '?lang=' || ${one_of(lang, visit, en de fr pl sv)})} AS url
FROM seen;
