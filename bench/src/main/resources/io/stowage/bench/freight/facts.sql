-- Facts that several tables must agree on. Each is a pure function of a key, so tables that never read each other
-- still tell one story. The functions are those of RandomSqlExpressions.java and FreightTables.java.

-- fact shipments
${scaled(1000000)};

-- fact customers
${scaled(50000)};

-- fact vehicles
${scaled(10000)};

-- fact drivers
${scaled(15000)};

-- fact depots
240;

-- fact tour_minutes
-- Each vehicle makes 40 trips in the 366 days of 2024.
13176;

-- fact booking
-- Needs shipment_id. Ids rise with time. Dearer services have lower ids, fewer users and a faster pace.
shipment_id * 527040 / ${shipments} AS booked_minute,
${zipf(customer, shipment_id, ${customers})} AS customer_id,
${zipf(destination, shipment_id, ${depots})} AS destination_id,
GREATEST(${uniform(service, shipment_id, 6)}, ${uniform(thrift, shipment_id, 6)}) AS service_id,
1 + ${uniform(legs, shipment_id, 4)} AS leg_count,
1 + ${uniform(parcels, shipment_id, 3)} AS parcel_count,
500 + 100 * ${heavy(weight, shipment_id, 8000)} AS grams;

-- fact home_depot
-- Needs customer_id.
${zipf(home, customer_id, ${depots})};

-- fact origin
-- Needs a booking. Most shipments start at the customer's own depot.
CASE WHEN ${chance(from_home, shipment_id, 70)} THEN ${home_depot} ELSE ${uniform(origin, shipment_id, ${depots})} END;

-- fact pace
-- Needs a booking. The minutes planned for one leg.
(300 + 180 * service_id);

-- fact price_cents
-- Needs a booking.
(400 + grams * parcel_count / 25 * (8 - service_id) / 2 + ${uniform(price, shipment_id, 900)});

-- fact invoiced
-- Needs shipment_id. The rest were paid on booking.
${chance(invoiced, shipment_id, 90)};

-- fact invoice_number
-- Needs shipment_id. Billing numbers its documents in its own way.
(7000000 + 3 * shipment_id + ${uniform(invoice, shipment_id, 3)});

-- fact currency
-- Needs customer_id.
${one_of(currency, customer_id, EUR EUR EUR EUR GBP CHF PLN SEK)};

-- fact vehicle_kind
-- Needs vehicle_id.
${one_of(kind, vehicle_id, reefer reefer reefer truck truck truck truck truck van van)};

-- fact trip
-- Needs trip_id.
trip_id % ${vehicles} AS vehicle_id,
trip_id / ${vehicles} AS trip_no,
trip_id / ${vehicles} * ${tour_minutes} + ${uniform(departure, trip_id, 2880)} AS departed_minute,
4000 + ${uniform(duration, trip_id, 6000)} AS trip_minutes,
600 + ${uniform(distance, trip_id, 4200)} AS trip_km;
