"""What `rename.py` moves and renames. Old module names are given without the leading `skerry.`."""

T = "skerry_testbed."

# A package that moves takes along every module that is not named in MODULES.
PACKAGES = {
    "hub": "skerry.model",
    "radio": "skerry.net.radio",
    "wire": "skerry.net.wire",
    "plan": "skerry.site_plan",
    "site": "skerry.runtime",
    "site.hardware": "skerry.runtime.drivers",
    "cbba": T + "baselines.cbba",
    "world.central": T + "baselines.central",
    "world": T + "world",
    "sim": T + "sim",
    "fuzz": T + "fuzz",
    "harness": T + "process",
    "history": T + "history",
    "judge": T + "checker",
    "report": T + "report",
    "live": T + "dashboard",
}


def _moves(old: str, new: str, names: str) -> dict[str, str]:
    pairs = (name.partition(":") for name in names.split())
    return {f"{old}.{was}".strip("."): f"{new}.{now or was}" for was, _, now in pairs}


MODULES = {
    **_moves("hub", "skerry.model", "access:api_tokens fields:distance_fields names:node_names orders:tasks travel:travel_times"),
    "wire.entries": "skerry.model.ledger_rows",
    "induct.answers": "skerry.model.requests",
    "channel": "skerry.net.authenticated_channel",
    "dock": "skerry.net.dock",
    **_moves("radio", "skerry.net.radio", "clock:logical_clock mac:frame_auth"),
    **_moves("plan", "skerry.site_plan", "change:succession record:signed_plan store:labelled_disk keys:link_keys ballot:plan_vote"),
    **_moves("ledger", "skerry.ledger", "promiser:acceptor recovery:proposer context:environment ledgers:local_replicas transfer:state_transfer commits:committed_values"),
    **_moves("auction.bidding", "skerry.auction.bidding", "proxy:standing_bids"),
    **_moves("auction.rebalancing", "skerry.auction.rebalancing", "value:marginal_value"),
    **_moves("auction.gossip", "skerry.auction.gossip", "reports:status_relay"),
    **_moves("auction", "skerry.auction", "trips:trip_times"),
    **_moves("induct", "skerry.induct", """bay:handover counter:request_handler keeper:delivery lookout:eject_monitor
        eject_survey:eject_prober notices:service_registry pursuit:overdue reading:quorum_read standstill:halt_detector
        waits:pending_requests rules:config fence:pause_fence status:task_status census:ledger_census stamps:request_stamps roles:ledger_roles health:readiness station:node"""),
    **_moves("robot", "skerry.robot", "pocket:store stay:dock_session witness:drop_reporter yielding:berth_yielding robot:node"),
    **_moves("eject", "skerry.eject", "book:receipt_store line:berth_queue station:node"),
    **_moves("site", "skerry.runtime", """clerk:async_station config:config_files loop:event_loop resolved:resolved_config
        eject:eject_process induct:induct_process robot:robot_process"""),
    **_moves("site", "skerry.runtime.drivers", "drivers:interfaces disk:sqlite_disk udp:udp_link"),
    **_moves("site", "skerry.admin", "draft:plan_draft edits:site_edits folder:site_folder init:new_site preflight rollout:wire_client pull:plan_pull"),
    **_moves("site.api", "skerry.runtime.api", "gate:middleware problems:errors tasks:task_routes station:station_routes fleet:fleet_routes outcomes:outcome_stream"),
    **_moves("site.hardware", "skerry.runtime.drivers", """bell:wakeup carrier:vehicle stand:transfer_stand bench:bench_chassis
        radio:udp_radio termination:deferred_sigterm"""),
    **_moves("client", "skerry.client", "survey:status_poller problems:diagnosis outcomes:outcome_stream"),
    **_moves("console", "skerry.console", "view:page_model task_watch:task_poller"),
    **_moves("cli", "skerry.cli", "client:api_commands tasks:barcode_lookup listening:listen_options change:plan_change"),
    **_moves("cli", T + "cli", "demo fleet:run fuzz judge:check replay shipped:shipped_scenarios sim"),
    **_moves("cbba", T + "baselines.cbba", "book:beliefs desk:auctioneer page:belief_message rules:conflict_rules peer:consensus"),
    **_moves("world.central", T + "baselines.central", "link:node_strategy"),
    **_moves("world", T + "world", """air:radio_model cast:fleet_setup chronicle:world_recorder health:active_faults places:berths
        client:load_client faults:fault_schedule replay:csv_arrivals links:radio_links fades:radio_fades shelving:line_of_sight facts:physical_events"""),
    **_moves("sim", T + "sim", "exchange:http hazards:failpoints host:node_process"),
    **_moves("fuzz", T + "fuzz", "gremlins:nemesis bound:disk_loss_limit reuse:barcode_reuse case:random_scenario operator:task_operator backups:backup_operator plan_commands:command_operator"),
    **_moves("harness", T + "machine", "stage:run_context panel:shared_memory children:child_process machines:addresses trunk:peer_transport"),
    **_moves("harness", T + "link_emulator", """radio_egress:egress radio_ingress:ingress radio_shard:shard radio_tally:traffic_stats
        radio_emulator:processes emulated_radio:node_radio dispatch:central_link survey:connectivity radio_trunk:radio_forwarding"""),
    **_moves("harness", T + "cluster", """annals:event_log scribe:event_log_export company:membership gossip:log_replication
        shares:load_sharding handing:history_upload gather:history_merge strikes:fault_ownership"""),
    **_moves("harness", T + "process", """conductor:coordinator crew:supervisor nursery:fork_server lives:node_main keeper:world_server
        calls:world_rpc switchboard:world_rpc_server notes:ipc courier:load_http roster:fault_injector stocktaking:memory_sampler
        control:control_api costs:resource_usage disks:rollback_disk drivers:emulated_drivers"""),
    **_moves("history", T + "history", "lots:task_keys lines:json_lines packed:packed_views"),
    **_moves("judge", T + "checker", "spans:intervals"),
    **_moves("judge", T + "checker.evidence", "evidence:indexed_history islands outages parcels tracks:view_tracks views:views_by_task quorums"),
    **_moves("judge", T + "checker.promises", "agreement lease pickup:one_pickup refusal:open_refusal saved excuses:undeliverable"),
    **_moves("judge", T + "checker.metrics", "allocation batteries contests:merge_winner cost:resource_cost figures merges"),
    **_moves("report", T + "report", "page:html_page record:run_record summary:terminal_summary"),
    **_moves("live", T + "dashboard", "film:playback referee:promise_status stories:parcel_trace tail:history_tail"),
}

NEW_PACKAGES = {
    "skerry.net": "The three links (radio, dock and wire), and the messages that are sent on each.",
    "skerry.admin": "What an operator's commands do to a site's folder and its plan. No node imports this.",
    "skerry_testbed": "The test bed: an emulated warehouse that runs Skerry's nodes, and checks what they did.",
    T + "baselines": "The two strategies against which the default is measured.",
    T + "cli": "The test bed's commands, which it adds to `skerry` through entry points.",
    T + "machine": "What all the processes of a run share on one machine.",
    T + "link_emulator": "The processes that carry radio frames between nodes, and decide who hears whom.",
    T + "cluster": "What a run needs to spread over several machines, and to survive the loss of any of them.",
    T + "checker.evidence": "A history, indexed for the questions that the promises and the metrics ask.",
    T + "checker.promises": "One check for each promise. Each looks for a counter-example.",
    T + "checker.metrics": "The figures of a run: belt wait, allocation time, merge time and cost.",
}

TEST_FOLDERS = {"hub": "model", "plan": "site_plan", "site": "runtime", "judge": "checker", "live": "dashboard", "harness": "process"}
TEST_FILES = {
    "channel/test_channel": "net/test_authenticated_channel",
    "dock/test_dock": "net/test_dock",
    "radio/test_transceiver": "net/test_transceiver",
    "wire/test_entries": "model/test_ledger_rows",
    "cbba/test_auction": "baselines/test_cbba",
    "cbba/test_rules": "baselines/test_cbba_conflict_rules",
    "world/test_central": "baselines/test_central",
    "world/test_client": "world/test_load_client",
    "world/test_replay": "world/test_csv_arrivals",
    "harness/test_annals": "cluster/test_event_log",
    "harness/test_gather": "cluster/test_history_merge",
    "harness/test_shares": "cluster/test_load_sharding",
    "harness/test_emulator": "link_emulator/test_emulator",
    "harness/test_nursery": "process/test_fork_server",
    "harness/test_roster": "process/test_fault_injector",
    "harness/corner": "process/tiny_floor",
    "induct/test_bay": "induct/test_handover",
    "induct/test_counter": "induct/test_request_handler",
    "induct/test_pursuit": "induct/test_overdue",
    "induct/fittings": "induct/fakes",
    "ledger/ordeal": "ledger/random_faults",
    "ledger/test_ordeal": "ledger/test_random_faults",
    "judge/test_contests": "checker/test_merge_winner",
    "judge/test_excuses": "checker/test_undeliverable",
    "client/test_survey": "client/test_status_poller",
    "plan/test_ballot": "site_plan/test_plan_vote",
    "site/test_preflight": "admin/test_preflight",
    "site/test_carrier": "runtime/test_vehicle",
}

# By the module that defines them.
CLASSES = {
    "auction.auctioneer": "Auctioneer:DefaultAuctioneer",
    "auction.bidder": "AuctionBidder:DefaultBidder",
    "auction.bidding.proxy": "ProxyBidder:StandingBids",
    "cbba.book": "Book:Beliefs",
    "cbba.bundle": "Bundle:CbbaBundle",
    "cbba.desk": "CbbaDesk:CbbaAuctioneer",
    "cbba.page": "Lot:ListedTask Claim:WinningBid Stamp:Timestamp Page:BeliefMessage",
    "cbba.rules": "Evidence:Recency",
    "client.survey": "Survey:StatusPoller",
    "console.task_table": "Entry:TaskEntry",
    "console.task_watch": "TaskWatch:TaskPoller",
    "console.view": "Layout:FloorView Status:PageStatus Source:PageSource Standing:ParcelState Story:ParcelTrace",
    "dock": "Filed:ReceiptCommitted Noted:ReceiptStored",
    "eject.book": "Entry:ReceiptEntry Book:ReceiptStore _Unfiled:_Uncommitted",
    "eject.line": "WaitingLine:BerthQueue",
    "eject.station": "EjectRules:EjectConfig Eject:EjectNode",
    "fuzz.bound": "Bound:DiskLossLimit",
    "fuzz.campaign": "Tally:CampaignTotals",
    "fuzz.gremlins": "Gremlins:Nemesis",
    "fuzz.operator": "Operator:TaskOperator",
    "fuzz.reuse": "Reuse:BarcodeReuse",
    "harness.annals": "Pulse:Heartbeat Parting:ShutdownStep Share:NodeAssignment Annals:EventLog",
    "harness.calls": "Hello:Connect Say:DockSend Admit:AdmitParcel Divert:DivertParcel Name:NameTask",
    "harness.children": "Channel:IpcStream",
    "harness.company": "Company:ClusterMembership",
    "harness.conductor": "Conductor:Coordinator",
    "harness.control": "Fleet:FleetControl",
    "harness.costs": "Weight:MemoryUse Costs:ResourceUsage",
    "harness.courier": "Courier:HttpSender",
    "harness.crew": "Crew:Supervisor",
    "harness.disks": "FatedDisk:RollbackDisk",
    "harness.drivers": "Tether:WorldClient _Tethered:_WorldInbox",
    "harness.gather": "_Life:_Incarnation",
    "harness.gossip": "Gossip:LogReplicator _Word:_Message _Hail:_Announce",
    "harness.handing": "Handing:HistoryUpload",
    "harness.keeper": "Keeper:WorldServer",
    "harness.lives": "_Life:_Incarnation",
    "harness.notes": "Told:Logged Strike:InjectFault Mend:EndFault Struck:FaultApplied Tidings:FleetStatus",
    "harness.nursery": "Birth:Spawn Stilled:ChildStopped Nursery:ForkServer",
    "harness.panel": "Panel:SharedMemory Board:SharedRecord",
    "harness.radio_tally": "Tally:TrafficStats",
    "harness.radio_trunk": "RadioTrunk:RadioForwarder",
    "harness.roster": "Roster:FaultInjector",
    "harness.scribe": "Scribe:EventLogExporter",
    "harness.shares": "Shares:LoadShards",
    "harness.stage": "Stage:RunContext",
    "harness.strikes": "Strikes:FaultOwnership",
    "harness.survey": "Survey:ConnectivityMonitor",
    "harness.switchboard": "Switchboard:RpcServer",
    "harness.trunk": "Trunk:PeerTransport",
    "history.events": "Life:Incarnation Lot:TaskKey Stock:MemorySample Mend:FaultEnd Outcome:OutcomeRead",
    "history.lots": "LotBook:TaskKeyIndex",
    "history.reader": "Source:Recording",
    "hub.equipment": "Battery:BatteryModel",
    "hub.orders": "Order:TaskRequest Answer:TaskResponse Verdict:StatusCode",
    "hub.ports": "Setting:NodeContext Membership:PlanPort Line:Link",
    "hub.strategy": "Desk:Auctioneer Party:Participant Outlook:Availability",
    "induct.answers": "Page:TaskListing Outcome:NumberedOutcome Outcomes:OutcomeListing",
    "induct.bay": "Bay:HandoverControl",
    "induct.counter": "Counter:RequestHandler",
    "induct.eject_survey": "EjectSurvey:EjectProber",
    "induct.fence": "Fence:PauseFence",
    "induct.health": "Condition:Readiness",
    "induct.keeper": "Keeper:Delivery",
    "induct.lookout": "Lookout:EjectMonitor",
    "induct.notices": "NoticeBoard:ServiceRegistry",
    "induct.pursuit": "Pursuit:OverdueTracker _Trail:_OverdueTimer",
    "induct.reading": "Reading:QuorumRead",
    "induct.rules": "InductRules:InductConfig",
    "induct.standstill": "Standstill:HaltDetector",
    "induct.station": "Induct:InductNode",
    "induct.telemetry": "EjectSighting:HeardEject",
    "induct.waits": "Waits:PendingRequests _Wait:_PendingRequest",
    "judge.agreement": "Quarrel:Disagreement Sieve:Prefilter",
    "judge.allocation": "Fare:ParcelMetrics",
    "judge.excuses": "Excuses:UndeliverableCauses",
    "judge.figures": "Service:ServiceFigures",
    "judge.islands": "Roster:NodeIndex Stint:StableGroup",
    "judge.tracks": "Tally:NodeSetSeries",
    "ledger.context": "Context:ReplicaEnvironment",
    "ledger.ledgers": "Ledgers:LocalReplicas",
    "ledger.promiser": "Promiser:Acceptor",
    "ledger.recovery": "Proposal:Proposer Phase:ProposalPhase",
    "live.film": "Film:Playback Still:PlaybackFrame",
    "live.referee": "Referee:PromiseMonitor Ruling:PromiseReport",
    "live.server": "Window:RunView",
    "plan.ballot": "Ballot:PlanBallot Acceptor:PlanAcceptor",
    "fuzz.plan_commands": "PlanCommands:CommandOperator",
    "plan.record": "Status:MemberStatus",
    "plan.transfer": "Stamp:PlanStamp Fetch:FetchPiece",
    "report.record": "Strike:FaultMark",
    "robot.pocket": "Pocket:RobotStore",
    "robot.robot": "RobotRules:RobotConfig Robot:RobotNode",
    "robot.stay": "Stay:DockSession",
    "robot.witness": "Witness:DropReporter",
    "sim.exchange": "Exchange:SimHttp",
    "sim.fleet": "Fleet:SimFleet Rules:ConfigOverrides",
    "sim.hazards": "Hazards:Failpoints",
    "sim.ports": "Machinery:SimHardware Witness:SimRecorder SimLine:SimLink",
    "site.api.gate": "Gate:AccessMiddleware",
    "site.api.problems": "Problem:ProblemDetails",
    "site.clerk": "Clerk:AsyncStation",
    "site.drivers": "LineDriver:LinkDriver",
    "site.hardware.bell": "Bell:Wakeup",
    "site.hardware.carrier": "Carrier:ChassisVehicle CarrierDock:VehicleDock",
    "site.hardware.stand": "Stand:TransferStand",
    "site.udp": "UdpLine:UdpLink",
    "wire.entries": "Ending:OutcomeKind End:RowOutcome Sighting:CarrierStatus Head:LedgerHeader Service:ServiceMode Notice:ServiceState Clearances:UnloadPermits",
    "wire.messages": "Clear:UnloadRequest Clearance:UnloadPermit Filed:ReceiptAck Rejected:RejectReport Halted:FleetHalted Notices:ServiceStates",
    "wire.replication": "Welcome:HelloReply Fetch:FetchRows Page:RowPage",
    "world.air": "Air:RadioModel",
    "world.cast": "Cast:FleetSetup Clock:NodeClock",
    "world.central.link": "RobotReport:CentralRobotReport StationReport:CentralStationReport CentralDesk:CentralAuctioneer _NoNotes:_NoDockSync",
    "world.central.matching": "Chargers:ChargerOptions",
    "world.chronicle": "FactBook:FactRecorder Chronicle:WorldRecorder",
    "world.client": "Client:LoadClient ClientRules:LoadClientConfig",
    "world.facts": "Flat:RanFlat Handover:LoadingBegan Drop:UnloadingBegan Hit:FaultChange",
    "world.faults": "Faults:FaultSchedule",
    "world.health": "Health:ActiveFaults",
    "world.links": "Layout:LinkInputs",
    "world.places": "Places:Berths",
    "tests.induct.fittings": "Desk:FakeAuctioneer Bidder:FakeBidder Vehicle:FakeVehicle Fittings:FakeHardware Line:FakeLink",
    "tests.ledger.ordeal": "Ordeal:RandomFaults",
}

ALL = ""
HARNESS = "/harness/|benchmarks/emulator"
STATION = "skerry/(induct|ledger|wire|eject)/|tests/(induct|ledger|wire|eject|fuzz|soak)/"

# For files whose old path matches: whole identifiers. A leading underscore is kept.
IDENTIFIERS = [
    ("skerry/(ledger|induct)/|tests/ledger/", "context:env"),
    ("cbba/", "lot:listed lots:listed_tasks lot_id:task_key most_lots:most_tasks LOT_BYTES:TASK_BYTES book:beliefs books:beliefs_by_station"),
    ("(?<!benchmarks/trials.py)(?<!benchmarks/tuned.py)$", "setting:context setting_of:context_of"),
    (ALL, """outlook:availability outlooks:availabilities party:participant fleet_stands:fleet_halted hearsay:reported_by_robot
        on_news:on_change stir:wake_up doubt_s:clock_error_s obituary:exit_reason casualty:failed_child bury:reap
        read_note:read_dock_sync write_note:write_dock_sync NOTE_BYTES:DOCK_SYNC_BYTES LATE_NOTE_S:LATE_DOCK_SYNC_S
        on_noted:on_receipt_stored on_filed:on_receipt_committed ShuttleDesk:ShuttleAuctioneer join_clearances:join_permits
        ToKeeper:ToWorldServer ToConductor:ToCoordinator Lots:TaskKeys Seats:NodeIndices NoticeBoard:ServiceRegistry
        take_stock:sample_memory take_stock_regularly:sample_memory_regularly"""),
    ("skerry/(auction|cbba|dock|hub|induct|robot|world)/|tests/(auction|cbba|dock|induct|robot|world)/|examples", "note:dock_sync on_note:on_dock_sync"),
    ("skerry/(hub|induct|site|sim|world|fuzz)/(?!disk)|harness/courier|tests/(induct|ledger|fuzz|eject|robot|dock|plan|sim|site|world|client)/", "verdict:code verdicts:codes"),
    ("skerry/(hub/orders|induct/|ledger/sequencer|site/api/|sim/exchange|world/client|fuzz/|harness/(courier|shares))|tests/(induct|ledger|fuzz|site|world/test_client)", "order:task_request"),
    ("skerry/(hub/ports|channel|robot|induct|ledger|site|sim|plan)|tests/(plan|channel|site)", "membership:plan_port"),
    (STATION, "ending:kind standstill:halted trail:timer trails:timers first_trail:first_timer waits:pending WAITS_MAX:PENDING_MAX"),
    ("induct/station", "_standstill:_halt_detector"),
    ("skerry/(induct/(pursuit|status|keeper|health)|wire/entries)|tests/(wire|induct/test_pursuit)", "sighting:carrier_status"),
    ("skerry/induct/|tests/(induct|fuzz|ledger)/", "keeper:delivery board:registry condition:readiness pursue:track_overdue survey:eject_prober reading:quorum_read"),
    ("skerry/(eject|robot)/|tests/(eject|robot|soak)/", "book:receipts pocket:store stay:session witness:drop_reporter"),
    ("skerry/(history|judge)/", "book:key_index"),
    ("skerry/site/|tests/site/|benchmarks/node_shell", "clerk:async_station gate:middleware"),
    ("site/launch|tests/site/test_carrier|hardware/carrier", "carrier:vehicle"),
    ("auction/", "proxy:standing_bids"),
    ("skerry/(harness|sim|world|fuzz)/|tests/(harness|sim|world|fuzz)/", "hit:change hits:changes"),
    ("skerry/harness/|skerry/sim/(fleet|host|network|simulation|deployment)|skerry/world/(?!client)|skerry/fuzz/|tests/world/(?!test_client)", "health:active_faults"),
    (HARNESS, """stage:run_context stage_in:run_context_in courier:http_sender roster:fault_injector strikes:fault_ownership survey:connectivity
        scribe:exporter switchboard:rpc_server handing:upload birth:spawn keep_company:meet_other_machines tally:stats"""),
    ("skerry/(judge|report)/", "roster:node_indices"),
    ("skerry/(judge|report)/|benchmarks|tests/", "fare:metrics fares:parcel_metrics measured_fares:measured_parcels all_fares:all_parcel_metrics"),
    ("judge/islands", "epochs:intervals epoch:interval"),
    ("tests/", "fittings:hardware"),
    ("tests/ledger", "ordeal:faults"),
]

# For files whose old path matches: parts of identifiers, between underscores, in either case.
PARTS = [
    (ALL, "life:incarnation lives:incarnations desk:auctioneer desks:auctioneers outlook:availability lot:task_key lots:task_keys"),
    (ALL, """bay:handover pursuit:overdue_tracker lookout:eject_monitor promiser:acceptor chronicle:world_recorder hazards:failpoints
        gremlins:nemesis film:playback referee:promise_monitor machinery:hardware quarrel:disagreement quarrels:disagreements
        sieve:prefilter stint:stable_group stints:stable_groups bell:wakeup cast:fleet_setup"""),
    ("^(?!.*(cbba|auction))", "rules:config"),
    ("skerry/judge/|tests/judge", "seat:node_index seats:node_indices"),
    (STATION + "|skerry/(robot|dock)/|tests/(robot|dock)/", "notice:service_state notices:service_states clearance:permit clearances:permits"),
    ("skerry/(induct|ledger|wire)/|tests/(induct|ledger|wire|fuzz)/", "head:header heads:headers"),
    (HARNESS, """keeper:world_server keepers:world_servers conductor:coordinator crew:supervisor nursery:fork_server panel:shared_memory annals:event_log
        company:membership trunk:transport tether:world_client tidings:fleet_status pulse:heartbeat pulses:heartbeats parting:shutdown partings:shutdown_steps
        hail:announcement hails:announcements"""),
]

# Names that users or disks depend on, and words that only look like the old ones.
KEPT = {"standstill_max_s", "NEWS_HALF_LIFE_S"}

# For files whose old path matches: words in comments, docstrings and Markdown.
PROSE = [
    (ALL, """life:incarnation desk:auctioneer desks:auctioneers outlook:availability pursuit:overdue_tracker lookout:eject_monitor
        promiser:acceptor conductor:coordinator nursery:fork_server annals:event_log tether:world_client tethers:world_clients
        switchboard:RPC_server gremlins:nemesis clerk:async_station standstill:halt clearance:unload_permit clearances:unload_permits
        quarrel:disagreement quarrels:disagreements stint:stable_group stints:stable_groups sieve:prefilter hazards:failpoints"""),
    (HARNESS + "|docs/(machines|emulator)", "keeper:world_server keepers:world_servers crew:supervisor pulse:heartbeat pulses:heartbeats panel:shared_memory hail:announcement hails:announcements"),
    (STATION + "|docs/(ledger|bounds|tasks)", "keeper:replica keepers:replicas book:receipt_store pocket:store"),
    ("skerry/(history|judge|hub|auction|harness|sim|live)/", "lot:task_key lots:task_keys"),
]

# Edits that the tables can't express, made first: the old path, the text, and what replaces it.
EDITS = [
    ("src/skerry/history/events.py", 'tag=str.lower):', "tag=_snake_case):"),
    ("src/skerry/history/events.py", "import math\n", "import math\nimport re\n"),
    ("src/skerry/history/events.py", "class Event(", 'def _snake_case(name: str) -> str:\n    return re.sub("(?<=.)(?=[A-Z])", "_", name).lower()\n\n\nclass Event('),
    ("src/skerry/history/events.py", "class Outcome(Event)", 'class Outcome(Event, tag="outcome")'),
    ("src/skerry/history/lines.py", "type(event).__name__.lower()", "event.__struct_config__.tag"),
    ("src/skerry/fuzz/trial.py", "type(event).__name__.lower()", "event.__struct_config__.tag"),
    ("src/skerry/cbba/desk.py", "recorder.lot(", "recorder.task_key("),
    ("tests/cbba/test_auction.py", "def lot(", "def task_key("),
    ("tests/induct/test_counter.py", '"order",', '"task_request",'),
    ("tests/site/test_disk.py", "pathlib\nfrom skerry.site import disk as disk_module\nfrom skerry.site.disk import", "pathlib\nfrom skerry.runtime.drivers import sqlite_disk as disk_module\nfrom skerry.runtime.drivers.sqlite_disk import"),
    ("tests/site/test_carrier.py", "from skerry.site.hardware import termination", "from skerry.runtime.drivers import deferred_sigterm as termination"),
    ("tests/harness/test_fleet.py", 'startswith("radio.")', 'startswith("net.Transceiver.")'),
    ("benchmarks/soak.py", "eject.Book.", "eject.ReceiptStore."),
    ("audit/truth.py", '"mend"', '"fault_end"'),
]
