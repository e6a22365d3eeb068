openapi: 3.1.0
info:
  title: Feederwide node
  version: "1"
  description: >-
    Each node takes forecasts for its own buses, and shows their status. Powers are in kW and kvar, positive into the
    network for devices and out of it for loads. Prices are per MWh. Counters start from zero when the node starts.
    Without a token, or with the publisher's, answers leave out lines, limits and powers. A wrong token gets 401, and a
    long answer 503 while other clients have not read theirs.
security: [{}, { token: [] }]
servers:
  - url: http://127.0.0.1:7400
paths:
  /v1/forecasts:
    post:
      operationId: postForecast
      summary: Take one session's forecast
      description: A JSON body holds everything. With a CSV body the query string has the rest, and all but buses, jump_factor and is_first are required. Only a node that gets all the rows of its trees can do without the edition.
      security: [{ token: [] }]
      parameters:
        - { in: query, name: session, schema: { type: integer, minimum: 1 } }
        - { in: query, name: energy_price, schema: { type: number } }
        - { in: query, name: loss_price, schema: { type: number } }
        - { in: query, name: issued_unix_s, schema: { type: number } }
        - { in: query, name: trees, explode: false, schema: { type: array, items: { type: integer } } }
        - { in: query, name: edition, schema: { type: string, minLength: 1, maxLength: 128 } }
        - { in: query, name: buses, explode: false, schema: { type: array, items: { type: integer } } }
        - { in: query, name: jump_factor, schema: { type: number } }
        - { in: query, name: is_first, schema: { type: boolean } }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Forecast" } }
          text/csv: { schema: { type: string, description: "Rows of forecast.csv, with a header." } }
      responses:
        "200":
          description: The forecast is on disk. The same forecast again is accepted, and changes nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Taken" } } }
        "400": { $ref: "#/components/responses/Problem", description: The query string is wrong. }
        "401": { $ref: "#/components/responses/Problem", description: The token is missing or wrong. }
        "409": { $ref: "#/components/responses/Problem", description: "A bus has a newer session, or another forecast for this one." }
        "413": { $ref: "#/components/responses/Problem", description: The body is over the limit. }
        "415": { $ref: "#/components/responses/Problem", description: The content type is neither of the two. }
        "422": { $ref: "#/components/responses/Problem", description: "A row or a field is wrong or missing, or the time of issue is in the future. The rows of JSON count from 1. In CSV the header is row 1." }
        "503": { $ref: "#/components/responses/Problem", description: "The node cannot judge it yet. It has not caught up with its neighbours since it started, although it has waited over 4 s for that, or has yet to compare its clock. It may still take the forecast. Post it again." }
  /v1/provisional-forecasts:
    post:
      operationId: postProvisionalForecast
      summary: Take a forecast that stands in if a session's real one does not come
      description: It starts no session. A JSON body holds everything. With a CSV body the query string has the rest, and all but buses, jump_factor and is_first are required.
      security: [{ token: [] }]
      parameters:
        - { in: query, name: session, schema: { type: integer, minimum: 1 } }
        - { in: query, name: issued_unix_s, schema: { type: number } }
        - { in: query, name: buses, explode: false, schema: { type: array, items: { type: integer } } }
        - { in: query, name: jump_factor, schema: { type: number } }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/ProvisionalForecast" } }
          text/csv: { schema: { type: string, description: "Rows of provisional.csv, with a header." } }
      responses:
        "200":
          description: It is on disk, unless ones that were issued later leave no room for it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Taken" } } }
        default: { $ref: "#/components/responses/Problem", description: "400, 401, 413, 415 and 422, as for a real forecast." }
  /v1/orders:
    post:
      operationId: postOrders
      summary: Take an operator's orders, or lift them
      description: Orders that the body does not list stay as they are. A repeat changes nothing, but may shorten an order.
      security: [{ token: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [orders]
              additionalProperties: false
              properties:
                request: { type: integer, description: "Any number, which the answer repeats." }
                orders: { type: array, items: { $ref: "#/components/schemas/Order" } }
      responses:
        "200":
          description: The orders are in force, and on disk.
          content: { application/json: { schema: { $ref: "#/components/schemas/OrderReport" } } }
        "409":
          description: A device has too many orders, another order has the same number, or the disk has not saved them. All else is in force.
          content: { application/json: { schema: { $ref: "#/components/schemas/OrderReport" } } }
        default: { $ref: "#/components/responses/Problem", description: "401 without the right token, 413 for too long a body, and 422 for a wrong one." }
    get:
      operationId: getOrders
      summary: How the devices stand under their orders
      security: [{ token: [] }]
      responses:
        "200":
          description: Each device that the node can drive, and that has orders in force.
          content: { application/json: { schema: { $ref: "#/components/schemas/OrderReport" } } }
        "401": { $ref: "#/components/responses/Problem", description: The token is missing or wrong. }
  /v1/drain:
    post:
      operationId: drain
      summary: Hand all buses to standbys, for maintenance
      description: Repeat it until it says drained. That outlasts a restart.
      security: [{ token: [] }]
      parameters:
        - { in: query, name: force, schema: { type: boolean }, description: Begin even while a session is under way. }
      responses:
        "200": { $ref: "#/components/responses/Drain" }
        default: { $ref: "#/components/responses/Problem", description: "401 without the right token, and 409 if it has no standbys or its disk fails." }
    delete:
      operationId: undrain
      summary: Go back into service
      security: [{ token: [] }]
      responses:
        "200": { $ref: "#/components/responses/Drain" }
        default: { $ref: "#/components/responses/Problem", description: "401 without the right token, and 409 if its disk fails." }
  /v1/status:
    get:
      operationId: getStatus
      summary: The node at a glance
      responses:
        "200":
          description: Its size does not depend on the number of buses.
          content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } }
  /v1/buses:
    get:
      operationId: getBuses
      summary: Every bus in full
      responses:
        "200":
          description: The node's buses.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Bus" } } } }
  /v1/summaries:
    get:
      operationId: streamSummaries
      summary: What changes on the node, for the live view
      description: Needs the reader's token or the node's. The fields of its lines may change with any release.
      parameters: [{ in: query, name: every_s, schema: { type: integer, minimum: 1, maximum: 65535, default: 1 } }]
      responses:
        "200":
          description: An endless gzip stream, with a line of JSON for each change, and an empty object after 5 s without one.
          content: { application/x-ndjson: { schema: { type: string } } }
        "401": { description: There is no such token. }
  /v1/buses/{bus}:
    get:
      operationId: getBus
      summary: One bus in full
      parameters: [{ in: path, name: bus, required: true, schema: { type: integer, minimum: 0 } }]
      responses:
        "200":
          description: The bus.
          content: { application/json: { schema: { $ref: "#/components/schemas/Bus" } } }
        "400": { $ref: "#/components/responses/Problem", description: That is no number. }
        "404": { $ref: "#/components/responses/Problem", description: The bus is not on this node. }
  /v1/history.csv:
    get:
      operationId: getHistory
      summary: What each device was told, and what was measured
      security: [{ token: [] }]
      parameters:
        - { in: query, name: since_unix_s, schema: { type: number } }
        - { in: query, name: until_unix_s, schema: { type: number } }
        - { in: query, name: bus, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: A row for each device and meter at each sample, from since_unix_s and before until_unix_s.
          content: { text/csv: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Problem", description: "400 for a wrong query, 401 without a token, 404 if it keeps no history, 422 if the answer is too long, and 503 if the disk fails or is slow." }
  /v1/account.csv:
    get:
      operationId: getAccount
      summary: What each device had available, was told and gave, the energy curtailed, and why
      security: [{ token: [] }]
      parameters:
        - { in: query, name: since_unix_s, schema: { type: number } }
        - { in: query, name: until_unix_s, schema: { type: number } }
        - { in: query, name: bus, schema: { type: integer, minimum: 0 } }
        - { in: query, name: device, schema: { type: integer, minimum: 0 } }
        - { in: query, name: step_s, schema: { type: integer, minimum: 1, default: 900 } }
      responses:
        "200":
          description: A row for each step of time, device, and thing that set its power.
          headers:
            Date: { schema: { type: string }, description: By the clock that stamps the samples. }
            Dropped-Until-Unix-S: { schema: { type: integer }, description: "The time of the oldest sample, if the node has dropped any." }
            Begun-Unix-S: { schema: { type: integer }, description: "When the history's file was begun, if the node knows that and has dropped no sample." }
          content: { text/csv: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Problem", description: As for the history. }
  /v1/briefing:
    get:
      operationId: getBriefing
      summary: The batteries' charge, and how a session has ended
      security: [{ token: [] }]
      parameters:
        - { in: query, name: issued_unix_ms, schema: { type: integer }, description: The session's time of issue. }
        - { in: query, name: wait_s, schema: { type: integer, maximum: 50 }, description: How long the answer may wait for that to end. }
      responses:
        "200":
          description: Of the buses that run here.
          content:
            application/json:
              schema:
                type: object
                properties:
                  session: { type: integer, description: The newest that any of them has heard of. }
                  issued_unix_ms: { type: integer, description: When that was issued. }
                  unix_s: { type: number, description: The time by which they judge forecasts. }
                  charges: { type: object, additionalProperties: { type: number }, description: "By device, from 0 to 1." }
                  loaded: { type: array, items: { type: array }, description: "Each bus and connection with a load in the last forecast, unless a session was asked about." }
                  unsettled_trees: { type: array, items: { type: integer }, description: "The trees in which a bus's proof is void, a bus is in doubt, or one knows of no session." }
                  flows: { type: object, additionalProperties: { $ref: "#/components/schemas/Flow" }, description: "By bus, in the session that was asked about." }
                  caveats:
                    description: By bus, where that session's commit proves less than usual.
                    type: object
                    additionalProperties:
                      type: object
                      properties:
                        assumed_devices: { type: integer }
                        exposed_limits: { type: integer }
                        exceeded_limits: { type: integer }
                        provisional_buses: { type: integer }
                        is_unproved: { type: boolean }
                  groups:
                    type: array
                    items:
                      type: object
                      properties:
                        tree: { type: [integer, "null"] }
                        session: { type: [integer, "null"], description: The number of their newest session with that time of issue. }
                        edition: { type: [integer, "null"], description: "A hash of its edition, until a newer session begins." }
                        outcome: { type: string, enum: [unknown, in_doubt, failed, committed, buffering, applied] }
                        cause: { type: [string, "null"] }
                        reason: { type: [string, "null"] }
                        buses: { type: array, items: { type: integer } }
        default: { $ref: "#/components/responses/Problem", description: "400 for a wrong query, and 401 without a token." }
  /v1/openapi.yaml:
    get:
      operationId: getDescription
      summary: This description
      responses:
        "200": { description: OpenAPI 3.1., content: { application/yaml: {} } }
  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics for Prometheus
      responses:
        "200": { description: OpenMetrics 1.0., content: { application/openmetrics-text: {} } }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "The text of the bundle's token file, which allows everything. That in tokens.json allows posts and the history, and that in read-tokens.json all reading." }
  responses:
    Drain:
      description: How far it has been emptied.
      content: { application/json: { schema: { type: object, properties: { drain: { $ref: "#/components/schemas/DrainState" } } } } }
    Problem:
      description: What is wrong, in words.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { type: string }
              earlier_copy: { type: string, enum: [taken, unknown], description: "With 409, for a forecast that came after a newer one: whether the node took exactly this one before. Its session may then have been applied." }
  schemas:
    Order:
      type: object
      required: [number, action]
      additionalProperties: false
      properties:
        number: { type: integer, minimum: 0, description: "Names it for good, so no other order may have it. The milliseconds since 1970 will do." }
        action: { type: string, enum: [cap_export, cap_import, hand_back] }
        kw: { type: number, minimum: 0, description: The cap for each device. A cap has either this or percent. }
        percent: { type: number, minimum: 0, maximum: 100, description: "Of each device's rating." }
        buses: { type: array, items: { type: integer }, description: It is only for devices at these buses. }
        is_subtree: { type: boolean, description: "It is also for each bus that one of those feeds, now or later." }
        devices: { type: array, items: { type: integer }, description: It is only for these devices. }
        kind: { type: string, enum: [solar, battery, flex], description: It is only for devices of this kind. }
        until_unix_s: { type: number, description: When it expires. By default never. }
        is_lifted: { type: boolean, description: That is final. }
        by: { type: string, maxLength: 200, description: For the log. }
        reason: { type: string, maxLength: 200, description: For the log. }
    DrainState: { type: string, enum: [in_service, draining, drained] }
    Compliance: { type: string, enum: [not_driven, pending, unreachable, exceeding, unmeasured, complied] }
    OrderReport:
      type: object
      required: [request, devices]
      properties:
        request: { type: integer }
        error: { type: string }
        devices:
          type: array
          items:
            type: object
            required: [device, bus, orders, compliance]
            properties:
              device: { type: integer }
              bus: { type: integer }
              orders: { type: array, items: { type: integer } }
              compliance: { $ref: "#/components/schemas/Compliance" }
              p_kw: { type: number }
              is_lasting: { type: boolean, description: Whether the device would keep the order if no host reached it. }
              is_capped: { type: boolean, description: "Whether it is held to a cap, and not handed back." }
              is_untimed: { type: boolean, description: Whether it has no revert timer. }
        kept:
          type: array
          description: Each order that the node keeps and does not know to be lifted, even if it has no device for it.
          items:
            type: object
            required: [number]
            properties:
              number: { type: integer }
              is_expired: { type: boolean }
              subtree: { type: array, items: { type: integer }, description: "If it is for a subtree, the buses that it covers and that the request has not listed. Send them to the nodes that those feed." }
              devices: { type: array, items: { type: integer }, description: The devices that it names and that the request has not listed. }
              is_fleet_wide: { type: boolean, description: Whether it names neither buses nor devices. }
              is_lost: { type: boolean, description: "Whether it stands for orders that the node has lost with its disk. Its devices keep a cap from them, until an order explains that or this number is lifted." }
        lifted: { type: array, items: { type: integer }, description: Those of the request's standing orders that the node knows to be lifted. }
        trees: { type: array, items: { type: integer }, description: "The fingerprints of the trees that it runs buses of, as far as it knows them." }
        layout: { type: string, description: "A digest of its buses' parents and devices, by which the order command checks its case." }
        is_only_copy: { type: boolean, description: "Whether it has orders in force that it would lose with its disk, since no other host keeps them for it. Keep them yourself, and post them again whenever it has restarted." }
    Forecast:
      type: object
      additionalProperties: false
      required: [session, energy_price, loss_price, issued_unix_s, trees, rows]
      properties:
        session: { type: integer, minimum: 1 }
        energy_price: { type: number }
        loss_price: { type: number }
        issued_unix_s: { type: number, minimum: 0, description: "When the session's forecast was first sent to any node, in seconds since 1970. It is the same for every node and every repeat." }
        trees: { type: array, minItems: 1, items: { type: integer, minimum: 0, maximum: 17592186044415 }, description: "The fingerprints of the trees that it is meant for, as in the file trees beside the bundles. A bus in another tree does not vote." }
        buses: { type: array, items: { type: integer }, description: The buses it is for; by default all of the node's. }
        edition: { type: [string, integer], minLength: 1, maxLength: 128, minimum: 0, description: "Names the table that the rows were cut from: a digest, or any token that changes whenever a row does. A session commits only if every node of its tree has the same. A node that gets only part of a tree's rows requires it." }
        is_first: { type: boolean, description: "True only if this fleet has never been sent a session. A device that has not answered yet is then taken to hold no setpoint." }
        jump_factor: { type: number, minimum: 1, description: "In a case from OpenDSS, the greatest ratio of any load to its peak in the roster. It is required if any is above its allowed_ratio, and is the same for every node. The limits are narrowed for it." }
        jump_ratio: { type: number, description: "Only from publish and provision: that greatest ratio, where the case's lines show that a smaller jump_factor is enough." }
        rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
        flow_limits: { type: array, items: { $ref: "#/components/schemas/FlowLimit" } }
    ProvisionalForecast:
      type: object
      additionalProperties: false
      required: [session, issued_unix_s, rows]
      properties:
        session: { type: integer, minimum: 1 }
        issued_unix_s: { type: number, minimum: 0, description: When it was first sent. It expires 15 minutes later. }
        trees: { type: array, items: { type: integer }, description: Ignored. Those of the real forecast count. }
        buses: { type: array, items: { type: integer }, description: As for a real forecast. }
        jump_factor: { type: number, minimum: 1, description: Required as for a real forecast. That of the real one counts. }
        jump_ratio: { type: number, description: As for a real forecast. }
        edition: { type: [string, integer], description: Ignored. That of the real forecast counts. }
        rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
        flow_limits: { type: array, items: { $ref: "#/components/schemas/FlowLimit" } }
    Taken:
      type: object
      required: [session, buses]
      properties:
        session: { type: integer }
        buses: { type: integer, description: How many took it. }
        warning: { type: string, description: Names the columns of a CSV body that were ignored. }
    FlowLimit:
      description: What is asked, in this session, of the real power that arrives at a bus over its line, or that a source supplies. A CSV body has the same as columns.
      type: object
      additionalProperties: false
      required: [bus]
      properties:
        bus: { type: integer }
        import_max_kw: { type: number, minimum: 0 }
        export_max_kw: { type: number, minimum: 0 }
        target_kw: { type: number, description: An export is negative. }
        tolerance_kw: { type: number, minimum: 0.01, description: "By how much each may be missed. By default 0.5% of it, and at least 1 kW." }
    Flow:
      description: The real power that arrives at a bus whose forecast has bounded it, by that bus's estimate when it heard of the commit. A bus that has restarted since shows none.
      type: object
      properties:
        p_kw: { type: number, description: An export is negative. }
        import_room_kw: { type: [number, "null"], description: How much more could be imported. }
        export_room_kw: { type: [number, "null"], description: How much more could be exported. }
        target_kw: { type: [number, "null"] }
    Row:
      description: A bus's fixed load, which needs q_kvar, or a device's range, which needs p_min_kw and p_max_kw.
      type: object
      additionalProperties: false
      required: [bus, p_kw]
      properties:
        bus: { type: integer }
        device: { type: integer }
        p_kw: { type: number, description: "The load's consumption, or the device's preferred injection." }
        q_kvar: { type: number }
        p_min_kw: { type: number }
        p_max_kw: { type: number }
        unattended_kw: { type: number, description: "Where p_kw is a plan for less, what the device may do by itself, such as a plant under a clear sky. It has the sign of p_kw. While it is silent, the limits are proved for that." }
        cost_p: { type: number, description: "The device's cost_p in this session, in place of its case's." }
        cost_pp: { type: number, minimum: 0, description: "Likewise its cost_pp." }
        capacity_kwh: { type: number, exclusiveMinimum: 0, description: "A battery's usable energy. With soc, it narrows the range." }
        soc: { type: number, minimum: 0, maximum: 1, description: "Its state of charge when the forecast was issued. Without it, a battery that has a capacity in the case gets no real power." }
        connection: { type: string, pattern: "^([1-9]|[1-9]{2}0?|123|1231)$", description: "Where the load is, at a bus with phases, which may have any number of load rows." }
        capacitor_kvar: { type: number, description: The switched capacitors that are in service on that connection. }
        tap_pu: { type: number, minimum: 0.7, maximum: 1.3, description: "The position of the regulator that feeds that phase, as a factor on its ratio. If the bus's tap_side is secondary, its impedance grows with the square." }
        p_exponent: { type: number, minimum: -4, maximum: 10, description: "The load on that connection is p_kw times this power of its per-unit voltage. By default 0, for constant power." }
        q_exponent: { type: number, minimum: -4, maximum: 10, description: The same for q_kvar. }
    Node:
      type: object
      required: [name, version, commit, wire_version, store_version, uptime_s, ready, epoch, has_seen_second_copy, has_working_disk, session, oldest_session, provisional_session, provisional_buses, phases, devices, left_out_devices, proof_void_buses, unproved_buses, exceeded_limits, links_down, broker_problem, clock_error_s, events, reason, failover, datagrams, store]
      properties:
        name: { type: string }
        version: { type: string }
        commit: { type: string, description: "What the program was built from, or `unknown`." }
        wire_version: { type: integer, description: The newest that it speaks. }
        store_version: { type: integer }
        bundle_revision: { type: integer, description: "The change of the fleet that its bundle is from, or 0." }
        bundle_digest: { type: string, description: "It differs whenever a setting, a site or a secret of the running bundle does." }
        group_seating:
          type: [object, "null"]
          description: The version of its own shard's group. A later one has more refills, or as many and more vacant seats.
          properties: { refills: { type: integer }, vacant: { type: integer } }
        group_hosts: { type: [array, "null"], items: { type: integer }, description: The other members of its groups. }
        own_buses: { type: array, items: { type: integer }, description: "The buses that it is the home of, with any that are switched out and have devices." }
        shard_revisions:
          type: object
          additionalProperties: { type: integer }
          description: With standbys, the change that last altered each of its shards, by their homes.
        longest_timers:
          type: object
          description: The longest timers that its devices may have been given.
          properties: { revert_s: { type: integer }, write_delay_s: { type: integer } }
        uptime_s: { type: number }
        ready: { type: boolean, description: "No bus is still joining, and no former copy of the node can still be writing to its devices." }
        epoch: { type: integer, description: "Of two copies of a node, the neighbours accept the one with the higher epoch." }
        has_working_disk: { type: boolean, description: Its writes become durable within 3 s. }
        uplink:
          type: object
          required: [limit_bit_s, queue_s, queues]
          properties:
            limit_bit_s: { type: [integer, "null"], description: "The rate that it keeps to, if it has found its modem to be slower than what it sends." }
            queue_s: { type: [number, "null"], description: "How long datagrams waited in the modem when they last did, if that was in the last 5 minutes." }
            queues: { type: integer, description: How often it has slowed down for such a queue. }
        has_seen_second_copy: { type: boolean, description: A second copy of this node has been running at the same time as this process. }
        session: { type: integer, description: The newest session of which any bus has a forecast. }
        oldest_session: { type: integer, description: The newest session of which every bus has one. }
        provisional_session: { type: integer, description: "The oldest, over its buses, of the newest session for which each holds a provisional forecast." }
        provisional_buses: { type: integer, description: How many apply setpoints that rest on a provisional forecast. }
        phases: { type: object, propertyNames: { $ref: "#/components/schemas/Phase" }, additionalProperties: { type: integer } }
        devices: { type: object, propertyNames: { $ref: "#/components/schemas/DeviceState" }, additionalProperties: { type: integer } }
        broker_problem: { type: [string, "null"], description: "Why no forecast can come from its MQTT broker, if it has one and none can." }
        left_out_devices: { type: integer, description: Devices that the setpoints in force leave out. }
        exposed_limits: { type: integer, description: "The limits that a left-out device may break, if it does not do what is expected of it." }
        assumed_devices: { type: integer, description: Those of them for which the limits are proved only at an assumed point. }
        beyond_limit_buses: { type: integer, description: Buses whose beyond_limit is set. }
        drain: { $ref: "#/components/schemas/DrainState" }
        ordered_devices: { type: integer, description: How many of the devices that it drives are under an operator's order. }
        noncompliant_devices: { type: integer, description: "How many of those have not taken it, or are measured beyond it." }
        proof_void_buses: { type: integer, description: Buses whose proof_void is set. }
        exceeded_limits: { type: integer, description: Limits that the setpoints in force are declared to exceed. }
        unproved_buses: { type: integer, description: "Buses that apply setpoints proved safe, at an unproved cost." }
        links_down: { type: integer }
        clock_error_s: { type: [number, "null"], description: How far its wall clock is ahead of most of its tree's. Less than 3 s shows as 0. }
        events: { type: object, propertyNames: { $ref: "#/components/schemas/EventKind" }, additionalProperties: { type: integer } }
        reason: { type: [string, "null"], description: Why some bus's session failed or is in doubt. }
        failover:
          type: [object, "null"]
          description: Only with standbys. A shard is the set of buses provisioned on one host, and is named by that host's number.
          properties:
            host: { type: integer, description: This host's number. }
            hosts_down: { type: array, items: { type: integer }, description: The members of its groups that it does not hear. }
            takeovers: { type: integer, description: How often this process has started another host's controllers. }
            rejected: { type: integer, description: Datagrams about leases that were unreadable or forged. }
            shards:
              type: array
              items:
                type: object
                properties:
                  home: { type: integer }
                  role: { enum: [home, standby, witness], description: What this host is to the shard. }
                  holder: { type: [integer, "null"], description: The host that runs the shard's controllers. }
                  epoch: { type: [integer, "null"], description: "The epoch of the lease, if this host holds it." }
                  failures_tolerated: { type: [integer, "null"], description: How many more hosts may fail before the shard stops for good. }
                  spare_members: { type: [integer, "null"], description: How many more may fail before its group loses its majority. }
        datagrams:
          type: object
          properties:
            sent: { type: integer }
            unsent: { type: integer, description: Refused by the kernel. }
            received: { type: integer }
            stray: { type: integer, description: For no link of this node. }
            other_version: { type: integer, description: In another version of the wire format. }
            internal: { type: integer, description: Between the node's own buses. }
            sent_bytes: { type: integer, description: With the UDP and IPv4 headers. }
            received_bytes: { type: integer, description: With the UDP and IPv4 headers. }
        store:
          type: object
          properties:
            commits: { type: integer }
            records: { type: integer }
            failures: { type: integer }
            busy_s: { type: number }
    Bus:
      type: object
      required: [bus, session, forecast, provisional_forecast, is_provisional, phase, is_centre, tree, applied, proof_void, reason, cause, clock_error_s, corrupt_records, devices]
      properties:
        is_withheld: { const: true, description: "For want of a token, its links, residual, setpoints, positions, limits and measurements are left out, and its reasons and problems say only that there is one." }
        bus: { type: integer }
        session: { type: integer, description: The newest session that it has heard of. }
        issued_unix_ms: { type: integer, description: "When that was issued. This tells which of two sessions is newer, and their numbers do not." }
        forecast: { type: integer, description: The session of its newest real forecast. }
        provisional_forecast: { type: integer, description: The newest session for which it holds a provisional forecast. }
        is_provisional: { type: boolean, description: "It is solving on a provisional forecast, because the real one has not come." }
        phase: { $ref: "#/components/schemas/Phase" }
        is_joining: { type: boolean, description: "It is still catching up. After a session's deadline, the phase tells of that session instead." }
        is_centre: { type: [boolean, "null"] }
        tree: { type: [integer, "null"], description: "The fingerprint of its whole tree, once it has caught up." }
        residual: { type: [number, "null"], description: How far its iterate is from its neighbours'. }
        applied:
          description: The setpoints in force, or null under local control.
          type: [object, "null"]
          properties:
            session: { type: integer }
            issued_unix_ms: { type: integer }
            age_s: { type: number }
            is_provisional: { type: boolean, description: They were solved and proved for a provisional forecast. }
            is_unproved: { type: boolean, description: "They were committed as a last resort: proved safe, but not proved to be within 1% of the optimum." }
            gap_share: { type: [number, "null"], description: "If so, how far from the optimum their cost can be, as a share. Null if there is no bound." }
            flow: { $ref: "#/components/schemas/Flow" }
            correction:
              description: How measurements have corrected the model that they were proved for, if they have.
              type: object
              properties:
                voltage_shares: { type: array, items: { type: number }, description: "For each of the bus's phases, how far its real voltage is above the model's." }
                insets_pu: { type: array, items: { type: number }, description: "How far its lower and its upper limit have moved inwards besides." }
                current_share: { type: number, description: "How far the real current of its line is above the model's." }
            exceeded:
              description: With best effort, the limits of this bus that they are declared to exceed.
              type: array
              items:
                type: object
                properties:
                  limit: { type: string, enum: [v_max, v_min, i_max] }
                  excess: { type: number, description: "By how much at most: per unit, or as a share of the rating." }
            exposed:
              description: The limits of this bus, if any, that hold while every left-out device of the tree does what is expected of it, but not for all that those may do.
              type: array
              items:
                type: object
                properties:
                  limit: { type: string, enum: [v_max, v_min, i_max, import_max, export_max] }
                  excess: { type: number, description: "The proved bound on the excess: per unit, as a share of the rating, or in MW." }
            setpoints: { type: array, items: { $ref: "#/components/schemas/Setpoint" } }
            limits: { type: array, items: { $ref: "#/components/schemas/Limits" }, description: Those committed for its connections. }
            positions:
              type: object
              description: By number, the committed position of each regulator and capacitor that the bus commands.
              additionalProperties: { type: integer }
            position_ranges:
              type: object
              description: For each of those that could not be read, the lowest and the highest position that the limits were proved for.
              additionalProperties: { type: array, items: { type: integer }, minItems: 2, maxItems: 2 }
            left_out:
              description: The devices without a setpoint. The limits were proved for all that each may do, and the cost for its fallback.
              type: array
              items: { type: integer }
            assumed:
              description: Those of them, if any, for which the limits could be proved only at one assumed point. The bus then has a proof_void too.
              type: array
              items: { type: integer }
        buffering:
          description: >-
            Its part in the newest commit, with the fields of applied, while a silent device here or at an adjacent bus may still hold
            an older setpoint. That commit leaves all its devices out.
          type: object
        awaiting: { type: object, description: "The same, while it has yet to apply that commit for any other reason." }
        beyond_limit: { type: [string, "null"], description: The voltage or current that its meter or a device measures beyond a limit. }
        proof_void: { type: [string, "null"], description: "Why the newest proof does not describe what its devices do." }
        reason: { type: [string, "null"], description: "Why the session failed, or what is holding it up." }
        cause: { oneOf: [{ $ref: "#/components/schemas/Cause" }, { type: "null" }] }
        loss_price: { type: [number, "null"], description: "The further price of losses that its session uses. It is above the forecast's where losses would earn money, or nearly." }
        clock_error_s: { type: [number, "null"], description: "As for the node, by this bus's tree." }
        corrupt_records: { type: integer }
        wire_version: { type: [integer, "null"], description: "The newest that every host of its tree speaks, once it has caught up." }
        curtailed_kw: { type: number, description: "How much of the newest forecast's sun is above what its solar inverters are told." }
        meter: { enum: [working, dead, frozen, absurd], description: "Its meter, once that has given a reading or has failed to." }
        suspects:
          description: Its sensors that were not believed in the last round of corrections.
          type: array
          items:
            type: object
            properties:
              device: { type: integer, description: "Absent for the bus's meter." }
              fault: { enum: [silent, frozen, absurd, disagrees] }
        discrepancies:
          description: What the measurements say is wrong with its records, or with a child's.
          type: array
          items:
            type: object
            properties:
              kind: { enum: [phase, tap, load] }
              bus: { type: integer }
              minutes: { type: integer, description: How many rounds it rests on. }
              recorded: { type: integer, description: "The phase of its parent that the records have it on." }
              found: { type: integer, description: "The one that it seems to be on." }
              recorded_misfit_pu: { type: number }
              found_misfit_pu: { type: number }
              factor: { type: number, description: "A tap's real ratio over the recorded one." }
              kw: { type: number, description: "The load that nobody has forecast." }
        measured:
          description: What its meter reads, while that is working.
          type: object
          properties:
            v_pu: { type: number }
            v_range_pu: { type: array, items: { type: number }, description: "The voltages of its lowest and its highest phase." }
            i_pu: { type: number, description: "The current on the most loaded phase of the line that feeds it." }
            p_kw: { type: number, description: Negative for export. }
            loading_share: { type: [number, "null"], description: "The current as a share of the line's rating." }
        devices: { type: array, items: { $ref: "#/components/schemas/Device" }, description: Empty unless real devices are driven. }
        links: { type: array, items: { $ref: "#/components/schemas/Link" } }
    Setpoint:
      type: object
      required: [device, p_kw, q_kvar]
      properties:
        device: { type: integer }
        p_kw: { type: number }
        q_kvar: { type: number }
        cap_kw: { type: number, description: "The most that it may inject, if it is not held at p_kw." }
        v_pu: { type: number, description: "Its volt-var curve, if it has one, gives q_kvar within 0.004 pu of this voltage." }
        slope_kvar_per_pu: { type: number, description: By how much that curve falls for each unit that the voltage rises beyond that. }
        most_q_kvar: { type: number, description: "The most reactive power on that curve, either way." }
        most_injected_kvar: { type: number, description: "The most that it injects there, if that is less." }
        widening_pu: { type: array, items: { type: number }, description: "By how much that curve's dead band is wider than usual, below and above, if it is." }
    Limits:
      type: object
      required: [export_kw, import_kw]
      properties:
        device: { type: integer, description: In a commit. }
        reason: { enum: [asked, rising, shared, floor, capped], description: In a commit. }
        session: { type: [integer, "null"], description: "Of a device: the session that committed them, or null for its default control." }
        export_kw: { type: number }
        import_kw: { type: number }
    Device:
      type: object
      required: [device, state, age_s, problem, failures]
      properties:
        device: { type: integer }
        state: { $ref: "#/components/schemas/DeviceState" }
        problem: { type: [string, "null"], description: What went wrong at the last visit. }
        delivery: { enum: [verified, settling, missed, unverified, null], description: "What its measurements say of its setpoint. Without one it is null, unless the device does not measure" }
        delivery_problem: { type: [string, "null"], description: Why sessions count on it for less after it has missed a setpoint }
        fallback_kw: { type: number, description: The cap that it was last found to keep; absent unless it has no setpoint. }
        fallback_problem: { type: [string, "null"], description: Why it would not keep its fallback_kw while it has no setpoint. }
        position: { type: integer, description: Where a regulator or capacitor was last found. }
        step_kw: { type: [number, "null"], description: "The step of its real-power register, while it is in reach." }
        p_kw: { type: [number, "null"], description: "What it measured at the last visit, if it measures." }
        q_kvar: { type: [number, "null"] }
        v_pu: { type: [number, "null"] }
        order:
          type: object
          description: Only while it is under an operator's order.
          properties:
            compliance: { $ref: "#/components/schemas/Compliance" }
            export_kw: { type: [number, "null"], description: The most that it may inject. }
            import_kw: { type: [number, "null"], description: The most that it may draw. }
            is_lasting: { type: boolean }
            overrides_setpoint: { type: boolean }
        soc: { type: number, description: "A battery's state of charge at the last visit, from 0 to 1." }
        shed_kw: { type: [number, "null"], description: "The real power that it is held to in place of its setpoint's, because a line is overloaded or its voltage is at a limit." }
        held_kw: { type: number, description: "The real power that its last reading showed it held to or under: by a setpoint, shedding, an order or its fallback cap. Absent if nothing of the node's holds it, or if it did not answer." }
        limits: { $ref: "#/components/schemas/Limits" }
        kept_kw: { type: number, description: "The real power, or the cap on it, of a setpoint that it had when its bus started, and still follows." }
        was_found_following: { type: boolean, description: "Whether it had a setpoint when its bus started, and has had no order since. The proof is then void once it does not follow that." }
        drops_idle_connections: { type: [boolean, "null"], description: "Whether it closes an idle connection, once that has been tested. If not, a paused virtual machine can make a late write." }
        age_s: { type: number, description: The time since the visit that found this state. }
        failures: { type: integer }
    Link:
      type: object
      required: [neighbour, up, suspect, silent_s, delay_ms, loss_share, counters]
      properties:
        neighbour: { type: integer }
        up: { type: boolean }
        suspect: { type: boolean, description: Either end has waited in vain for the other in the last 1000 s. }
        silent_s: { type: [number, "null"] }
        delay_ms: { type: [number, "null"], description: The mean time that urgent news takes to cross. }
        loss_share: { type: number, description: The share of datagrams of which no copy arrived. }
        counters:
          type: object
          properties:
            sent: { type: integer }
            sent_bytes: { type: integer }
            received: { type: integer }
            duplicate: { type: integer }
            malformed: { type: integer }
            unauthentic: { type: integer }
    Phase: { type: string, enum: [joining, idle, solving, voted, released, local_control, applied, failed, in_doubt, displaced] }
    Cause: { type: string, enum: [silent, no_forecast, no_lease, different_settings, different_prices, different_issue_times, different_tables, limit, unproved, inexact, forgotten, superseded, out_of_time] }
    DeviceState: { type: string, enum: [following, released, unconfirmed, lapsed] }
    EventKind: { type: string, enum: [forecast, converged, decide, release, apply, failed, in_doubt, marked, overwrite] }
