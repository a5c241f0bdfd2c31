-- A Wireshark dissector for Hawser, version 1. docs/protocol.md and docs/coding.md name the fields.
--
-- It shows what is in the clear, and needs no keys. Messages, heartbeats and reports are sealed.

local hawser = Proto("hawser", "Hawser")

local KNOCK, CHALLENGE, JOIN, STATUS, HELLO, WELCOME, NOTE, SOURCE, REPAIR, RECODED =
    0, 1, 2, 3, 4, 5, 6, 7, 8, 9
local KINDS = {
    [0] = "Knock", "Challenge", "Join", "Status", "Hello", "Welcome", "Note", "Source", "Repair", "Recoded",
}
local ROLES = { [0] = "sender", "receiver" }
local RECEIVER = 1

local HEADER, COUNTER, TAG, MAC = 5, 3, 8, 16
local KNOCK_LEN, JOIN_LEN, STANDING_LEN, HOP_REPORT_LEN, SHORTEST_NOTE = 59, 105, 17, 38, 68
-- Where a Source's symbol starts, and all that a Source adds to it.
local SYMBOL_AT = HEADER + COUNTER + 8
local AROUND_SYMBOL = SYMBOL_AT + 2 * TAG

local fields, widths = {}, {}

-- Declares a field of so many bytes. A number has one, two, three, four or eight.
local function number(name, width, label, ...)
    fields[name], widths[name] = ProtoField["uint" .. 8 * width]("hawser." .. name, label, ...), width
end

local function bytes(name, width, label)
    fields[name], widths[name] = ProtoField.bytes("hawser." .. name, label), width
end

local function flag(name, mask, label)
    fields[name] = ProtoField.bool("hawser." .. name, label, 8, nil, mask)
end

number("kind", 1, "Kind", base.DEC, KINDS, 0xf0)
number("towards", 1, "Towards", base.DEC, ROLES, 0x08)
number("path", 1, "Path", base.DEC, nil, 0x07)
number("stream", 4, "Stream")

number("version", 1, "Version")
number("pass.stream", 4, "Pass: stream")
number("pass.role", 1, "Pass: role", base.DEC, ROLES)
number("pass.rate", 8, "Pass: rate, bit/s")
number("pass.expires", 8, "Pass: expires, s since 1970")
bytes("nonce", 8, "Nonce")
number("session", 8, "Session to keep, ns")
number("issued", 8, "Issued, ns")
bytes("cookie", 16, "Cookie")
bytes("instance", 8, "Instance")
bytes("mac", MAC, "MAC")

number("hop.counter", COUNTER, "Hop counter")
bytes("hop.tag", TAG, "Hop tag")
number("generation", 4, "Generation")
flag("hop.in_touch", 1, "In touch")
flag("hop.moving_in", 2, "Moving in")
number("hop.rate", 8, "Rate, bit/s")
number("hop.mtu", 2, "MTU")
number("hop.horizon", 4, "Horizon, µs")
number("hop.loss", 2, "Loss, in 65,535ths")
number("hop.appetite", 1, "Appetite")
flag("standing.peer_present", 1, "Peer present")
flag("standing.refusing", 2, "Refusing")
flag("standing.carrying", 4, "Carrying")

number("current", 8, "Current epoch", base.HEX)
bytes("id", 8, "Hello's id")
bytes("noise", nil, "Noise message")

number("epoch", 2, "Epoch tag", base.HEX)
number("note.counter", 8, "Path counter")
number("counter", 2, "Path counter, low bits")
bytes("tag", TAG, "Path tag")
number("symbol", 4, "Symbol, low bits")
number("symbol.length", 2, "Symbol's length")
number("symbol.stamp", 4, "Sent at, low bits of µs")
bytes("sealed", nil, "Sealed")

number("seed", 2, "Seed", base.HEX)
for set, label in pairs { seeded = "Seeded set", listed = "Listed set" } do
    fields[set] = ProtoField.none("hawser." .. set, label)
    number(set .. ".first", 4, "First symbol")
    number(set .. ".count", 4, "Symbols")
    number(set .. ".span", 4, "Span")
end
bytes("coefficients", nil, "Listed coefficients")
bytes("payload", nil, "Mixed payload")

hawser.fields = fields
local malformed = ProtoExpert.new("hawser.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
hawser.experts = { malformed }

-- Reads one datagram into a tree. `at` is the next byte, and `stop` the first that is not for reading.
local Reader = {}
Reader.__index = Reader

function Reader:left()
    return self.stop - self.at
end

function Reader:take(width)
    if width < 1 or width > self:left() then error("it ends too soon", 0) end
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

local function call(r)
    r:fields("version", "pass.stream", "pass.role", "pass.rate", "pass.expires", "nonce")
end

local function hop_report(r)
    r:field("generation")
    r:flags("hop.in_touch", "hop.moving_in")
    r:fields("hop.rate", "hop.mtu", "hop.horizon")
    local loss = r:field("hop.loss"):uint()
    r:field("hop.appetite")
    return ("hop report, loss %.1f%%"):format(loss / 655.35)
end

local function standing(r)
    local flags = r:flags("standing.peer_present", "standing.refusing", "standing.carrying")
    local words = { "standing" }
    for place, word in ipairs { "peer present", "refusing", "carrying" } do
        if bits(flags, place - 1, 1) == 1 then table.insert(words, word) end
    end
    return table.concat(words, ", ")
end

-- The members and the span of a set that is a bitmap of `size` bytes.
local function bitmap(r, size)
    local map, count, span = r:take(size), 0, 0
    for place = 0, 8 * size - 1 do
        if bits(map(math.floor(place / 8), 1):uint(), place % 8, 1) == 1 then
            count, span = count + 1, place + 1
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
    return "mixes " .. summary
end

local function symbol(r)
    local low = r:field("symbol"):uint()
    r:fields("symbol.length", "symbol.stamp")
    r:field("sealed", r:left())
    return ("symbol %.0f"):format(low)
end

-- Each reads what lies between the header or the hop's counter and the last MAC or tag, and may
-- return a summary.
local BODIES = {
    [KNOCK] = function(r)
        call(r)
        r:field("session")
    end,
    [CHALLENGE] = function(r)
        if r:left() == 0 then return "taken" end
        r:fields("issued", "cookie")
    end,
    [JOIN] = function(r)
        call(r)
        r:fields("issued", "cookie", "instance")
        hop_report(r)
    end,
    [STATUS] = function(r)
        return r:left() == 1 and standing(r) or hop_report(r)
    end,
    [HELLO] = function(r)
        r:fields("generation", "current")
        r:field("noise", r:left() - MAC)
        r:field("mac")
    end,
    [WELCOME] = function(r)
        r:field("id")
        local busy = r:left() == MAC
        if not busy then r:field("noise", r:left() - MAC) end
        r:field("mac")
        return busy and "busy" or nil
    end,
    [NOTE] = function(r)
        r:fields("epoch", "note.counter")
        r:field("sealed", r:left())
        return r.towards == RECEIVER and "heartbeat" or "report"
    end,
    [SOURCE] = function(r)
        r:fields("epoch", "counter")
        return r:before("tag", symbol)
    end,
    [REPAIR] = function(r)
        r:fields("epoch", "counter")
        return r:before("tag", equation)
    end,
    [RECODED] = function(r)
        r:field("epoch")
        return equation(r)
    end,
}

-- Returns its summary.
local function datagram(r)
    local first = r:flags("kind", "towards", "path")
    local kind, stream = bits(first, 4, 4), r:field("stream"):uint()
    r.towards = bits(first, 3, 1)
    if not KINDS[kind] then error("there is no such kind", 0) end
    if kind >= STATUS then r:field("hop.counter") end
    local summary = r:before(kind >= STATUS and "hop.tag" or "mac", BODIES[kind])
    local words = ("%s, stream %.0f, path %d"):format(KINDS[kind], stream, bits(first, 0, 3))
    return summary and words .. ": " .. summary or words
end

-- A host that offloads UDP segmentation captures a run of datagrams as one. A Source says where it
-- ends; any other ends where the next of its session begins, with one of the next few counters.
local function end_of(tvb, raw, start)
    local prefix = HEADER + COUNTER
    if tvb:len() - start < 2 * STANDING_LEN then return tvb:len() end
    if bits(tvb(start, 1):uint(), 4, 4) == SOURCE then
        return math.min(tvb:len(), start + AROUND_SYMBOL + tvb(start + SYMBOL_AT, 2):uint())
    end
    local lane, stream = tvb(start, 1):uint() % 16, raw:sub(start + 2, start + HEADER)
    local counter = tvb(start + HEADER, COUNTER):uint()
    local at = start + STANDING_LEN - 1
    while true do
        -- Lua counts from 1, so a datagram that starts at `at` has its stream from at + 2.
        local found = raw:find(stream, at + 3, true)
        if not found or found - 2 + prefix > tvb:len() then return tvb:len() end
        at = found - 2
        local first, ahead = tvb(at, 1):uint(), (tvb(at + HEADER, COUNTER):uint() - counter) % 2 ^ 24
        local kind = bits(first, 4, 4)
        if first % 16 == lane and kind >= STATUS and KINDS[kind] and ahead >= 1 and ahead <= 64 then
            return at
        end
    end
end

function hawser.dissector(tvb, pinfo, root)
    local raw, start, summaries = tvb:raw(), 0, {}
    while start < tvb:len() do
        local stop = end_of(tvb, raw, start)
        local tree = root:add(hawser, tvb(start, stop - start))
        local fine, summary = pcall(datagram, setmetatable({ tvb = tvb, tree = tree, at = start, stop = stop }, Reader))
        if not fine then
            summary = "Malformed: " .. summary
            tree:add_proto_expert_info(malformed, summary)
        end
        tree:append_text(", " .. summary)
        table.insert(summaries, summary)
        start = stop
    end
    pinfo.cols.protocol = "Hawser"
    pinfo.cols.info = (summaries[1] or "Empty") .. (#summaries > 1 and (" (and %d more)"):format(#summaries - 1) or "")
    return tvb:len()
end

-- Hawser has no port and no magic number, but some datagrams say a thing twice or have a fixed shape.
local function is_hawser(tvb)
    local length = tvb:len()
    if length < STANDING_LEN then return false end
    local first = tvb(0, 1):uint()
    local kind, towards = bits(first, 4, 4), bits(first, 3, 1)
    if (kind == KNOCK and length == KNOCK_LEN) or (kind == JOIN and length == JOIN_LEN) then
        return tvb(5, 1):uint() == 1 and tvb(6, 4):uint() == tvb(1, 4):uint()
    elseif kind == STATUS and length == HOP_REPORT_LEN then
        local flags, high_rate, mtu = tvb(12, 1):uint(), tvb(13, 2):uint(), tvb(21, 2):uint()
        return flags < 4 and high_rate == 0 and mtu >= 576 and mtu <= 9000
    elseif kind == NOTE and length >= SHORTEST_NOTE then
        -- A path's counter starts just short of 2³², and takes years to reach 2⁴⁰.
        local high, low = tvb(10, 4):uint(), tvb(14, 4):uint()
        return high < 256 and high * 2 ^ 32 + low >= 2 ^ 32 - 500
    end
    return kind == SOURCE and towards == RECEIVER and length > AROUND_SYMBOL
        and tvb(SYMBOL_AT, 2):uint() == length - AROUND_SYMBOL
end

hawser:register_heuristic("udp", function(tvb, pinfo, root)
    if not is_hawser(tvb) then return false end
    pinfo.conversation = hawser
    return hawser.dissector(tvb, pinfo, root) > 0
end)
DissectorTable.get("udp.port"):add_for_decode_as(hawser)
