-- A Wireshark dissector for Hawser, version 5. docs/protocol.md and docs/coding.md name the fields.
--
-- It shows the fields that are not encrypted, and needs no keys. Messages and control frames are encrypted.

local hawser = Proto("hawser", "Hawser")

local INITIAL, COOKIE_REPLY, INITIAL_WITH_COOKIE, TRUNK, WRONG_VERSION = 0, 1, 2, 14, 15
local TYPES = { [0] = "Initial", "CookieReply", "InitialWithCookie", [TRUNK] = "Trunk", [WRONG_VERSION] = "WrongVersion" }
local ATTACH, STATUS, INITIATION, RESPONSE, CONTROL, SOURCE, REPAIR, RECODED = 1, 3, 4, 5, 6, 7, 8, 9
local ACK, PART, HOP_RECEIPT, SKIPPED, TRUNK_RECEIPT = 2, 10, 11, 12, 13
local KINDS = {
    [ACK] = "Ack", [PART] = "Part", [HOP_RECEIPT] = "HopReceipt", [SKIPPED] = "Skipped",
    [TRUNK_RECEIPT] = "TrunkReceipt",
    [ATTACH] = "Attach", [STATUS] = "Status", [INITIATION] = "Initiation", [RESPONSE] = "Response",
    [CONTROL] = "Control", [SOURCE] = "Source", [REPAIR] = "Repair", [RECODED] = "Recoded",
}
local ROLES = { [0] = "initiator", "responder" }
-- What a Wait has after `controller`. A Noise message is longer.
local CHALLENGE = 8
local WAIT_REST = 1 + CHALLENGE
local HISTORY = 17
local VERSION, GROUP_SIZE, RECODING_REQUEST, CONTROLLER, URGENT_STREAMS, CHANGES, CONTROL_PROOF, RECEIPT_REQUEST = 5, 32, 1, 2, 3, 4, 5, 6
local SLACK = 9

local HEADER, PACKET_NUMBER, RECORD_HEAD, TAG, MAC = 5, 3, 4, 8, 16
local FIRST_RECORD_AT = HEADER + PACKET_NUMBER
local FIXED_LENGTHS = { [INITIAL] = 83, [COOKIE_REPLY] = 63, [WRONG_VERSION] = 22 }
local DATED_INITIAL = 91
local SHORTEST_INITIAL_WITH_COOKIE, SHORTEST_HOP_REPORT, SHORTEST_CONTROL, SHORTEST_SOURCE = 130, 23, 37, 45

local fields, widths = {}, {}

-- Declares a field of `width` bytes. A number has 1, 2, 3, 4 or 8.
local function number(name, width, label, ...)
    fields[name], widths[name] = ProtoField["uint" .. 8 * width]("hawser." .. name, label, ...), width
end

local function bytes(name, width, label)
    fields[name], widths[name] = ProtoField.bytes("hawser." .. name, label), width
end

local function flag(name, mask, label)
    fields[name] = ProtoField.bool("hawser." .. name, label, 8, nil, mask)
end

number("type", 1, "Type", base.DEC, TYPES, 0xf0)
number("towards", 1, "Towards", base.DEC, ROLES, 0x08)
number("path", 1, "Path", base.DEC, nil, 0x07)
number("opener", 4, "Opener")

number("version", 1, "Version")
number("token.connection", 4, "Token: connection")
number("token.console", 1, "Token: console", base.DEC, nil, 0x0e)
number("token.role", 1, "Token: role", base.DEC, ROLES, 0x01)
number("token.for_drive", 1, "Token: derived for a drive", base.DEC, nil, 0x80)
number("token.rate", 8, "Token: rate, bit/s")
number("token.expires", 8, "Token: expires, s since 1970")
number("token.grant", 8, "Token: grant", base.HEX)
number("token.desk", 4, "Token: the desk's connection")
number("token.desk_version", 4, "Token: the desk's version")
number("token.issued", 8, "Token: issued, ms since 1970")
bytes("client_key", 32, "Client key")
number("trunk.keep", 8, "Trunk to keep, ns")
number("issued", 8, "Issued, ns")
bytes("cookie", 16, "Cookie")
bytes("observed.ip", 16, "Observed address")
number("observed.port", 2, "Observed port")
bytes("instance", 8, "Instance")
bytes("mac", MAC, "MAC")
bytes("echo", MAC, "Echo")

number("trunk.packet_number", PACKET_NUMBER, "Trunk packet number")
bytes("trunk.padding", nil, "Padding")
bytes("trunk.tag", TAG, "Trunk tag")
fields.record = ProtoField.none("hawser.record", "Record")
number("kind", 1, "Kind", base.DEC, KINDS, 0xf0)
flag("read_first", 8, "Read first")
flag("urgent", 4, "Urgent")
flag("congested", 2, "Congested")
flag("alone", 1, "Alone")
number("console", 1, "Console", base.DEC, nil, 0xe0)
number("member", 1, "Member", base.DEC, nil, 0x1f)
number("connection", 4, "Connection")
number("length", 2, "Length")
bytes("unknown", nil, "Unknown, and skipped")

bytes("proof", MAC, "Proof")
number("generation", 4, "Generation")
flag("hop.hears_peer", 1, "Hears peer")
flag("hop.migrating", 2, "Migrating")
flag("hop.no_controller", 4, "No controller")
flag("hop.wants_heartbeat", 8, "Wants heartbeats")
number("hop.rate", 8, "Rate, bit/s")
number("hop.mtu", 2, "MTU")
number("hop.horizon", 4, "Horizon, µs")
number("hop.slack", 4, "Slack, µs")
number("hop.loss", 2, "Loss, in units of 1/65,535")
number("hop.tick", 2, "Tick, ms")
number("recode.stream", 1, "Recode: stream byte")
number("recode.ratio", 1, "Recode: ratio")
number("recode.horizon", 4, "Recode: horizon, µs")
number("recode.sparse", 1, "Recode: sparse repairs for 100 sources")
flag("recode.repair", 1, "Recode: repair by hop receipts")
flag("recode.skip", 2, "Recode: skip what they name")
flag("recode.batch", 4, "Recode: in one run with a frame")
number("receipt.wanted", 1, "Hop receipts wanted: stream byte")
number("receipt.held", 2, "Held, in units of 16 µs")
number("receipt.first", 4, "First symbol that may be wanted, low bits")
bytes("receipt.bitmap", nil, "Known symbols")
number("receipt.member", 1, "Member")
number("skipped.size", 2, "Size of the whole content, plus 32768 for a repair")
bytes("skipped.head", nil, "Its content before the payload")
bytes("skipped.tag", nil, "The start of its tag")
number("date", 8, "Date, in ns since 1970")
bytes("changes", 1, "Changes of the controller, as a varint")
bytes("control_proof", 16, "Proof of control")
number("urgent.stream", 1, "Urgent: stream byte")
flag("status.peer_present", 1, "Peer present")
flag("status.refusing", 2, "Refusing")
flag("status.carrying", 4, "Carrying")
flag("status.wake", 8, "Wake")
flag("status.taken", 16, "Taken")
flag("status.repairs", 32, "Offers repairs")
flag("status.only_urgent", 64, "Carries only urgent streams")
flag("status.dropped", 128, "Has just dropped packets in an overload")
flag("status.renew", 1, "Asks for a new trunk")
flag("status.rush", 2, "Many look for their peers")
flag("status.has_timeout", 4, "Has the next hop's timeout")
flag("status.has_request", 8, "Wants hop receipts")
flag("status.heartbeats", 16, "Sends heartbeats")
number("status.timeout", 1, "Timeout of the next hop, ms")
number("status.onward_mtu", 2, "MTU of the hop to the other end")

number("ack.newest", PACKET_NUMBER, "Newest packet number")
number("ack.longest", 2, "Longest UDP payload")
flag("ack.ecn", 1, "Has seen ECN")
number("part.serial", 4, "Serial number of its record")
number("part.index", 1, "Index")
number("part.count", 1, "Count")
bytes("part.bytes", nil, "Bytes")

number("current", 8, "Current session", base.HEX)
number("control_version", 1, "Version of control", base.DEC, nil, 0xf0)
number("intent", 1, "Intent", base.DEC, { [0] = "resume", "stand by", "take", "watch", "take waiting", "full", "stalling", "release", "unanswered" }, 0x0f)
number("term", 4, "Term")
number("controller", 1, "Controller, or 255 for none, or 254 in a Wait")
number("wait_reason", 1, "The crane waits for: 0 its disk, 1 a take, 2 its challenge, 3 its version of control")
number("challenge", 8, "Challenge", base.HEX)
bytes("id", 8, "Initiation id")
bytes("history", HISTORY, "History")
bytes("noise", nil, "Noise message")

number("session", 2, "Session tag", base.HEX)
number("stream", 1, "Stream byte")
number("control.packet_number", 8, "Packet number")
number("packet_number", 2, "Packet number, low bits")
bytes("frames", nil, "Control frames, encrypted")
bytes("tag", TAG, "Path tag")
number("symbol", 4, "Symbol, low bits")
number("symbol.length", 2, "Symbol's length")
number("symbol.stamp", 4, "Sent at, low bits of µs")
bytes("encrypted", nil, "Encrypted")

number("seed", 2, "Seed", base.HEX)
for set, label in pairs { seeded = "Seeded set", listed = "Listed set" } do
    fields[set] = ProtoField.none("hawser." .. set, label)
    number(set .. ".first", 4, "First symbol")
    number(set .. ".count", 4, "Symbols")
    number(set .. ".span", 4, "Span")
end
bytes("coefficients", nil, "Listed coefficients")
bytes("payload", nil, "Coded payload")

hawser.fields = fields
local malformed = ProtoExpert.new("hawser.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
hawser.experts = { malformed }

-- Reads one datagram into a tree. `at` is the next byte, and `stop` is the end.
local Reader = {}
Reader.__index = Reader

function Reader:left()
    return self.stop - self.at
end

function Reader:take(width)
    if width < 1 or width > self:left() then error("truncated", 0) end
    self.at = self.at + width
    return self.tvb(self.at - width, width)
end

function Reader:field(name, width)
    local range = self:take(width or widths[name])
    self.tree:add(fields[name], range)
    return range
end

function Reader:fields(...)
    for _, name in ipairs { ... } do self:field(name) end
end

function Reader:flags(...)
    local byte = self:take(1)
    for _, name in ipairs { ... } do self.tree:add(fields[name], byte) end
    return byte:uint()
end

-- Reads `body` from all but the last field, and then that.
function Reader:before(last, body)
    self.stop = self.stop - widths[last]
    local summary = body(self)
    self.at, self.stop = math.max(self.at, self.stop), self.stop + widths[last]
    self:field(last)
    return summary
end

local function bits(value, shift, count)
    return math.floor(value / 2 ^ shift) % math.floor(2 ^ count)
end

function Reader:varint()
    local first = self:take(1):uint()
    local value = bits(first, 0, 6)
    for _ = 2, math.floor(2 ^ bits(first, 6, 2)) do value = value * 256 + self:take(1):uint() end
    return value
end

-- Reads `body` from the next `length` bytes, into `tree`. What it leaves is from a later version.
function Reader:within(length, tree, body)
    if length > self:left() then error("truncated", 0) end
    local inner = setmetatable({ tvb = self.tvb, tree = tree, at = self.at, stop = self.at + length }, Reader)
    self.at = inner.stop
    local summary = body and body(inner)
    if inner:left() > 0 then inner:field("unknown", inner:left()) end
    return summary
end

local function claims(r)
    r:field("token.connection")
    local holder = r:flags("token.for_drive", "token.console", "token.role")
    r:fields("token.rate", "token.expires")
    if holder < 0x80 then return end
    r:field("token.grant")
    if holder % 2 == 0 then r:fields("token.desk", "token.desk_version", "token.issued") end
end

local function initial(r)
    r:field("version")
    claims(r)
    r:field("client_key")
end

local function receipt_request(r)
    while r:left() > 0 do r:field("receipt.wanted") end
end

local HOP_REPORT_FIELDS = {
    [RECEIPT_REQUEST] = receipt_request,
    [RECODING_REQUEST] = function(r)
        r:fields("recode.stream", "recode.ratio", "recode.horizon")
        if r:left() > 0 then r:field("recode.sparse") end
        if r:left() > 0 then r:flags("recode.repair", "recode.skip", "recode.batch") end
    end,
    [SLACK] = function(r) r:field("hop.slack") end,
    [CONTROLLER] = function(r) r:field("controller") end,
    [URGENT_STREAMS] = function(r)
        while r:left() > 0 do r:field("urgent.stream") end
    end,
    [CHANGES] = function(r) r:field("changes", r:left()) end,
    [CONTROL_PROOF] = function(r)
        r:field("changes", r:left() - MAC)
        r:field("control_proof")
    end,
}

local function hop_report(r)
    r:field("generation")
    r:flags("hop.hears_peer", "hop.migrating", "hop.no_controller", "hop.wants_heartbeat")
    r:fields("hop.rate", "hop.mtu", "hop.horizon")
    local loss = r:field("hop.loss"):uint()
    local tick = r:field("hop.tick"):uint()
    while r:left() > 0 do
        local body = HOP_REPORT_FIELDS[r:take(1):uint()]
        r:within(r:varint(), r.tree, body)
    end
    return ("hop report, loss %.1f%%, tick %d ms"):format(loss / 655.35, tick)
end

local function relay_status(r)
    local flags = r:flags("status.peer_present", "status.refusing", "status.carrying", "status.wake", "status.taken", "status.repairs", "status.only_urgent", "status.dropped")
    local words = { "relay status" }
    for index, word in ipairs { "peer present", "refusing", "carrying", "wake", "taken", "offers repairs", "only urgent", "dropped" } do
        if bits(flags, index - 1, 1) == 1 then table.insert(words, word) end
    end
    local more = r:left() > 0 and r:flags("status.renew", "status.rush", "status.has_timeout", "status.has_request", "status.heartbeats") or 0
    if bits(more, 0, 1) == 1 then table.insert(words, "renew") end
    if bits(more, 2, 1) == 1 then r:field("status.timeout") end
    if bits(more, 3, 1) == 1 then r:within(r:varint(), r.tree, receipt_request) end
    if r:left() >= 2 then r:field("status.onward_mtu") end
    return table.concat(words, ", ")
end

-- The members and the span of a set that is a bitmap of `size` bytes.
local function bitmap(r, size)
    local map, count, span = r:take(size), 0, 0
    for index = 0, 8 * size - 1 do
        if bits(map(math.floor(index / 8), 1):uint(), index % 8, 1) == 1 then
            count, span = count + 1, index + 1
        end
    end
    return count, span
end

-- The same for a set of runs, the first of which has `size` members.
local function runs(r, size, more)
    local count, span = size, size
    while more do
        local word = r:take(2):uint()
        local gap, length = bits(word, 6, 8), bits(word, 0, 6) + 1
        if bits(word, 14, 1) == 1 then gap, length = bits(word, 0, 14), r:take(2):uint() + 1 end
        count, span, more = count + length, span + gap + length, bits(word, 15, 1) == 1
    end
    return count, span
end

-- Returns its members, its summary, and whether another set follows.
local function set(r, name)
    local start, first, word = r.at, r:take(4), r:take(2):uint()
    local members = bits(word, 14, 1) == 1 and bitmap or runs
    local count, span = members(r, bits(word, 0, 13), bits(word, 15, 1) == 1)
    local whole = r.tvb(start, r.at - start)
    local summary = ("%d of %d from %.0f"):format(count, span, first:uint())
    local tree = r.tree:add(fields[name], whole):append_text(": " .. summary)
    tree:add(fields[name .. ".first"], first)
    tree:add(fields[name .. ".count"], whole, count):set_generated()
    tree:add(fields[name .. ".span"], whole, span):set_generated()
    return count, summary, bits(word, 13, 1) == 1
end

local function equation(r)
    r:field("seed")
    local _, summary, continued = set(r, "seeded")
    if continued then
        local count, listed = set(r, "listed")
        r:field("coefficients", count)
        summary = summary .. " and " .. listed
    end
    r:field("payload", r:left())
    return "combines " .. summary
end

local function symbol(r)
    local low = r:field("symbol"):uint()
    r:fields("symbol.length", "symbol.stamp")
    r:field("encrypted", r:left())
    return ("symbol %.0f"):format(low)
end

-- Returns a reader of a source or a repair, whose `content` is a symbol or an equation.
local function data(content)
    return function(r)
        r:field("session")
        local stream = r:field("stream"):uint()
        r:field("packet_number")
        return ("stream %d, %s"):format(stream, r:before("tag", content))
    end
end

-- Each reads a record's body, and may return a summary.
local BODIES = {
    [ATTACH] = function(r)
        claims(r)
        r:fields("instance", "proof")
        hop_report(r)
    end,
    [ACK] = function(r)
        r:field("ack.newest")
        local longest = r:field("ack.longest"):uint()
        r:flags("ack.ecn")
        return ("%d bytes have passed"):format(longest)
    end,
    [PART] = function(r)
        r:field("part.serial")
        local index = r:field("part.index"):uint()
        local count = r:field("part.count"):uint()
        r:field("part.bytes", r:left())
        return ("%d of %d"):format(index + 1, count)
    end,
    [STATUS] = function(r)
        return r:left() < SHORTEST_HOP_REPORT and relay_status(r) or hop_report(r)
    end,
    [INITIATION] = function(r)
        r:fields("generation", "current")
        r:flags("control_version", "intent")
        r:field("term")
        r:field("noise", r:left() - MAC)
        r:field("mac")
    end,
    [RESPONSE] = function(r)
        r:fields("id", "generation", "term", "controller")
        local rest = r:left() - MAC
        local waits = rest == WAIT_REST or rest == WAIT_REST + HISTORY
        local busy = rest == CHALLENGE or rest == CHALLENGE + HISTORY
        if waits then r:field("wait_reason") end
        if waits or busy then r:field("challenge") else r:field("noise", rest) end
        if r:left() > MAC then r:field("history") end
        r:field("mac")
        return waits and "wait" or busy and "busy" or nil
    end,
    [CONTROL] = function(r)
        r:fields("session", "control.packet_number")
        r:field("frames", r:left())
    end,
    [SOURCE] = data(symbol),
    [REPAIR] = data(function(r) return r:left() == 0 and "filler" or equation(r) end),
    [HOP_RECEIPT] = function(r)
        r:fields("session", "packet_number", "receipt.held")
        local count = 0
        while r:left() > 0 do
            r:fields("stream", "receipt.first")
            local length = r:take(1):uint()
            if length > 0 then r:field("receipt.bitmap", length) end
            count = count + 1
        end
        return ("%d streams"):format(count)
    end,
    [TRUNK_RECEIPT] = function(r)
        local count = math.floor(r:left() / 8)
        for _ = 1, count do r:fields("receipt.member", "session", "stream", "receipt.first") end
        return ("%d entries"):format(count)
    end,
    [SKIPPED] = function(r)
        r:field("session")
        local stream = r:field("stream"):uint()
        r:field("packet_number")
        r:field("skipped.head", r:left() - 5)
        local size = r:field("skipped.size"):uint()
        r:field("skipped.tag", 3)
        return ("stream %d, %s"):format(stream, size >= 0x8000 and "repair" or "source")
    end,
    [RECODED] = function(r)
        r:field("session")
        local stream = r:field("stream"):uint()
        return ("stream %d, %s"):format(stream, equation(r))
    end,
}

local function describe(name, connection, path, summary)
    local words = ("%s, connection %.0f, path %d"):format(name, connection, path)
    return summary and words .. ": " .. summary or words
end

-- Returns its summary.
local function record(r, opener, path)
    local head = r:take(RECORD_HEAD)
    local kind, length = bits(head(0, 1):uint(), 4, 4), head(2, 2):uint()
    local tree = r.tree:add(fields.record, r.tvb(r.at - RECORD_HEAD, RECORD_HEAD + math.min(length, r:left())))
    for _, name in ipairs { "kind", "read_first", "urgent", "congested", "alone" } do tree:add(fields[name], head(0, 1)) end
    for _, name in ipairs { "console", "member" } do tree:add(fields[name], head(1, 1)) end
    local connection = opener - opener % GROUP_SIZE + head(1, 1):uint() % GROUP_SIZE
    if kind == ACK or kind == PART then connection = opener end
    tree:add(fields.connection, head(1, 1), connection):set_generated()
    tree:add(fields.length, head(2, 2))
    local summary = describe(KINDS[kind] or "Unknown", connection, path, r:within(length, tree, BODIES[kind]))
    tree:append_text(": " .. summary)
    return summary
end

-- Each reads what follows the header of a datagram that is not in a trunk.
local OPENINGS = {
    [INITIAL] = function(r)
        initial(r)
        r:field("trunk.keep")
        if r:left() > MAC then r:field("date") end
        r:field("mac")
    end,
    [COOKIE_REPLY] = function(r) r:fields("issued", "cookie", "observed.ip", "observed.port", "mac") end,
    [INITIAL_WITH_COOKIE] = function(r)
        initial(r)
        r:fields("issued", "cookie", "instance")
        r:before("mac", hop_report)
    end,
    [WRONG_VERSION] = function(r) r:fields("version", "echo") end,
}

-- Adds a summary of each record, or of the whole datagram, to `summaries`.
local function datagram(r, summaries)
    local first = r:flags("type", "towards", "path")
    local type, path, opener = bits(first, 4, 4), bits(first, 0, 3), r:field("opener")
    if not TYPES[type] then error("unknown type", 0) end
    if type ~= TRUNK then
        r.tree:add(fields.connection, opener):set_generated()
        OPENINGS[type](r)
        return table.insert(summaries, describe(TYPES[type], opener:uint(), path))
    end
    r:field("trunk.packet_number")
    if r:left() == TAG then table.insert(summaries, "Heartbeat") end
    r:before("trunk.tag", function()
        while r:left() > 0 and r.tvb(r.at, 1):uint() >= 16 do
            table.insert(summaries, record(r, opener:uint(), path))
        end
        if r:left() > 0 then r:field("trunk.padding", r:left()) end
    end)
end

local function is_initial(tvb, at)
    local type, length = bits(tvb(at, 1):uint(), 4, 4), tvb:len() - at
    local fits = (type == INITIAL and (length % FIXED_LENGTHS[INITIAL] == 0 or length % DATED_INITIAL == 0)) or (type == INITIAL_WITH_COOKIE and length >= SHORTEST_INITIAL_WITH_COOKIE)
    return fits and tvb(at + HEADER, 1):uint() == VERSION and tvb:raw(at + HEADER + 1, 4) == tvb:raw(at + 1, 4)
end

-- Whether the bytes from `start` to `stop` are a trunk's datagram: whole records, then zeros and a tag. A probe
-- has no records, and any padding.
local function is_whole(tvb, start, stop)
    local at, tag_at = start + FIRST_RECORD_AT, stop - TAG
    if at < tag_at and tvb(at, 1):uint() == 0 then return true end
    while at + RECORD_HEAD <= tag_at and tvb(at, 1):uint() >= 16 do at = at + RECORD_HEAD + tvb(at + 2, 2):uint() end
    return at == tag_at or (at < tag_at and not tvb:raw(at, tag_at - at):find("[\1-\255]"))
end

-- Whether a datagram may begin at `at`, where the opener of the one at `start` comes again.
local function may_follow(tvb, start, at)
    local before, first = tvb(start, 1):uint(), tvb(at, 1):uint()
    local type = bits(first, 4, 4)
    if first % 16 ~= before % 16 or (bits(before, 4, 4) == TRUNK and not is_whole(tvb, start, at)) then return false end
    if type == COOKIE_REPLY or type == WRONG_VERSION then return (tvb:len() - at) % FIXED_LENGTHS[type] == 0 end
    return type == TRUNK or is_initial(tvb, at)
end

-- A host that offloads UDP segmentation captures a run of datagrams as one. A datagram of unknown length
-- ends where the next one with the same opener begins.
local function end_of(tvb, raw, start)
    local type = bits(tvb(start, 1):uint(), 4, 4)
    if type == INITIAL and (tvb:len() - start) % DATED_INITIAL == 0 then return start + DATED_INITIAL end
    if FIXED_LENGTHS[type] then return math.min(tvb:len(), start + FIXED_LENGTHS[type]) end
    local opener, at = raw:sub(start + 2, start + HEADER), start + FIRST_RECORD_AT + TAG
    if type == INITIAL_WITH_COOKIE then at = start + SHORTEST_INITIAL_WITH_COOKIE - 1 end
    while true do
        -- Lua counts from 1, so a datagram that starts at `at` has its opener from at + 2.
        local found = raw:find(opener, at + 3, true)
        if not found or found - 2 + FIRST_RECORD_AT + TAG > tvb:len() then return tvb:len() end
        at = found - 2
        if may_follow(tvb, start, at) then return at end
    end
end

function hawser.dissector(tvb, pinfo, root)
    local raw, start, summaries = tvb:raw(), 0, {}
    while start < tvb:len() do
        local stop = end_of(tvb, raw, start)
        local tree = root:add(hawser, tvb(start, stop - start))
        local reader = setmetatable({ tvb = tvb, tree = tree, at = start, stop = stop }, Reader)
        local fine, problem = pcall(datagram, reader, summaries)
        if not fine then
            table.insert(summaries, "Malformed: " .. problem)
            tree:add_proto_expert_info(malformed, summaries[#summaries])
        end
        start = stop
    end
    pinfo.cols.protocol = "Hawser"
    pinfo.cols.info = (summaries[1] or (tvb:len() > 0 and "Probe" or "Empty")) .. (#summaries > 1 and (" (and %d more)"):format(#summaries - 1) or "")
    return tvb:len()
end

-- Hawser has no port and no magic number, so this looks for a repeated field or one with few possible values.
local function is_hawser(tvb)
    local length, body_at = tvb:len(), FIRST_RECORD_AT + RECORD_HEAD
    if length < body_at + TAG then return false end
    if bits(tvb(0, 1):uint(), 4, 4) ~= TRUNK then return is_initial(tvb, 0) end
    local kind, size = bits(tvb(FIRST_RECORD_AT, 1):uint(), 4, 4), tvb(body_at - 2, 2):uint()
    if body_at + size + TAG > length then return false end
    local function value(offset, width) return tvb(body_at + offset, width):uint() end
    if kind == STATUS and size >= SHORTEST_HOP_REPORT then
        local flags, high_rate, mtu = value(4, 1), value(5, 2), value(13, 2)
        return flags < 12 and flags % 8 < 4 and high_rate == 0 and mtu >= 576 and mtu <= 9000
    elseif kind == CONTROL and size >= SHORTEST_CONTROL then
        -- A path's packet number starts just below 2³², and takes years to reach 2⁴⁰.
        local high, low = value(2, 4), value(6, 4)
        return high < 256 and high * 2 ^ 32 + low >= 2 ^ 32 - 500
    end
    -- A symbol starts with its own length.
    return kind == SOURCE and size >= SHORTEST_SOURCE and 9 + value(9, 2) + TAG == size
end

hawser:register_heuristic("udp", function(tvb, pinfo, root)
    if not is_hawser(tvb) then return false end
    pinfo.conversation = hawser
    return hawser.dissector(tvb, pinfo, root) > 0
end)
DissectorTable.get("udp.port"):add_for_decode_as(hawser)
