-- A Wireshark dissector for Hawser, version 2. docs/protocol.md and docs/coding.md name the fields.
--
-- It shows the fields that are not encrypted, and needs no keys. Messages and control frames are encrypted.

local hawser = Proto("hawser", "Hawser")

local INITIAL, COOKIE_REPLY, INITIAL_WITH_COOKIE, STATUS, INITIATION, RESPONSE, CONTROL, SOURCE, REPAIR, RECODED =
    0, 1, 2, 3, 4, 5, 6, 7, 8, 9
local SOURCE_WITH_FRAMES, REPAIR_WITH_FRAMES = 10, 11
local KINDS = {
    [0] = "Initial", "CookieReply", "InitialWithCookie", "Status", "Initiation", "Response",
    "Control", "Source", "Repair", "Recoded", "SourceWithFrames", "RepairWithFrames",
}
local ROLES = { [0] = "initiator", "responder" }
local VERSION = 2

local HEADER, PACKET_NUMBER, TAG, MAC = 5, 3, 8, 16
local INITIAL_LEN, INITIAL_WITH_COOKIE_LEN, RELAY_STATUS_LEN, HOP_REPORT_LEN, SHORTEST_CONTROL = 59, 106, 17, 39, 53
local COOKIE_REPLY_LEN, TAKEN_LEN, SHORTEST_SOURCE = 45, 21, 61
-- Each recoding request makes a hop report longer.
local REQUEST_LEN, MAX_REQUESTS = 6, 4
-- The offset of what follows a data packet's packet number.
local CONTENT_AT = HEADER + PACKET_NUMBER + 5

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

number("kind", 1, "Kind", base.DEC, KINDS, 0xf0)
number("towards", 1, "Towards", base.DEC, ROLES, 0x08)
number("path", 1, "Path", base.DEC, nil, 0x07)
number("connection", 4, "Connection")

number("version", 1, "Version")
number("token.connection", 4, "Token: connection")
number("token.role", 1, "Token: role", base.DEC, ROLES)
number("token.rate", 8, "Token: rate, bit/s")
number("token.expires", 8, "Token: expires, s since 1970")
bytes("nonce", 8, "Nonce")
number("hop.session", 8, "Hop session to keep, ns")
number("issued", 8, "Issued, ns")
bytes("cookie", 16, "Cookie")
bytes("instance", 8, "Instance")
bytes("mac", MAC, "MAC")

number("hop.packet_number", PACKET_NUMBER, "Hop packet number")
bytes("hop.tag", TAG, "Hop tag")
number("generation", 4, "Generation")
flag("hop.hears_peer", 1, "Hears peer")
flag("hop.migrating", 2, "Migrating")
number("hop.rate", 8, "Rate, bit/s")
number("hop.mtu", 2, "MTU")
number("hop.horizon", 4, "Horizon, µs")
number("hop.loss", 2, "Loss, in units of 1/65,535")
number("hop.tick", 2, "Tick, ms")
number("recode.stream", 1, "Recode: stream byte")
number("recode.ratio", 1, "Recode: ratio")
number("recode.horizon", 4, "Recode: horizon, µs")
flag("status.peer_present", 1, "Peer present")
flag("status.refusing", 2, "Refusing")
flag("status.carrying", 4, "Carrying")
flag("status.wake", 8, "Wake")

number("current", 8, "Current session", base.HEX)
bytes("id", 8, "Initiation id")
bytes("noise", nil, "Noise message")

number("session", 2, "Session tag", base.HEX)
number("stream", 1, "Stream byte")
number("control.packet_number", 8, "Packet number")
number("packet_number", 2, "Packet number, low bits")
number("frames.length", 2, "Control frames' length")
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

local function initial(r)
    r:fields("version", "token.connection", "token.role", "token.rate", "token.expires", "nonce")
end

local function hop_report(r)
    r:field("generation")
    r:flags("hop.hears_peer", "hop.migrating")
    r:fields("hop.rate", "hop.mtu", "hop.horizon")
    local loss = r:field("hop.loss"):uint()
    local tick = r:field("hop.tick"):uint()
    for _ = 1, MAX_REQUESTS do
        if r:left() > 0 then r:fields("recode.stream", "recode.ratio", "recode.horizon") end
    end
    return ("hop report, loss %.1f%%, tick %d ms"):format(loss / 655.35, tick)
end

local function relay_status(r)
    local flags = r:flags("status.peer_present", "status.refusing", "status.carrying", "status.wake")
    local words = { "relay status" }
    for index, word in ipairs { "peer present", "refusing", "carrying", "wake" } do
        if bits(flags, index - 1, 1) == 1 then table.insert(words, word) end
    end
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
local function data(content, has_frames)
    return function(r)
        r:field("session")
        local stream = r:field("stream"):uint()
        r:field("packet_number")
        if has_frames then r:field("frames", r:field("frames.length"):uint()) end
        return ("stream %d, %s"):format(stream, r:before("tag", content))
    end
end

-- Each reads what lies between the header or the hop's packet number and the last MAC or tag, and may
-- return a summary.
local BODIES = {
    [INITIAL] = function(r)
        initial(r)
        r:field("hop.session")
    end,
    [COOKIE_REPLY] = function(r)
        if r:left() == 0 then return "taken" end
        r:fields("issued", "cookie")
    end,
    [INITIAL_WITH_COOKIE] = function(r)
        initial(r)
        r:fields("issued", "cookie", "instance")
        hop_report(r)
    end,
    [STATUS] = function(r)
        return r:left() == 1 and relay_status(r) or hop_report(r)
    end,
    [INITIATION] = function(r)
        r:fields("generation", "current")
        r:field("noise", r:left() - MAC)
        r:field("mac")
    end,
    [RESPONSE] = function(r)
        r:fields("id", "generation")
        local busy = r:left() == MAC
        if not busy then r:field("noise", r:left() - MAC) end
        r:field("mac")
        return busy and "busy" or nil
    end,
    [CONTROL] = function(r)
        r:fields("session", "control.packet_number")
        r:field("frames", r:left())
    end,
    [SOURCE] = data(symbol, false),
    [REPAIR] = data(equation, false),
    [RECODED] = function(r)
        r:field("session")
        local stream = r:field("stream"):uint()
        return ("stream %d, %s"):format(stream, equation(r))
    end,
    [SOURCE_WITH_FRAMES] = data(symbol, true),
    [REPAIR_WITH_FRAMES] = data(equation, true),
}

-- Returns its summary.
local function datagram(r)
    local first = r:flags("kind", "towards", "path")
    local kind, connection = bits(first, 4, 4), r:field("connection"):uint()
    if not KINDS[kind] then error("unknown kind", 0) end
    if kind >= STATUS then r:field("hop.packet_number") end
    local summary = r:before(kind >= STATUS and "hop.tag" or "mac", BODIES[kind])
    local words = ("%s, connection %.0f, path %d"):format(KINDS[kind], connection, bits(first, 0, 3))
    return summary and words .. ": " .. summary or words
end

-- Whether `length` is `shortest` plus a whole number of recoding requests.
local function fits_requests(length, shortest)
    return length >= shortest and length <= shortest + MAX_REQUESTS * REQUEST_LEN and (length - shortest) % REQUEST_LEN == 0
end

-- The length of the source packet at `start`, by the length of its symbol.
local function source_length(tvb, start, kind)
    local function number_at(offset)
        return start + offset + 2 <= tvb:len() and tvb(start + offset, 2):uint() or 0
    end
    local symbol_at = CONTENT_AT + (kind == SOURCE_WITH_FRAMES and 2 + number_at(CONTENT_AT) or 0) + 4
    return symbol_at + number_at(symbol_at) + 2 * TAG
end

-- The length of the datagram at `start`, if its own fields tell.
local function length_of(tvb, start)
    local kind = bits(tvb(start, 1):uint(), 4, 4)
    if kind == INITIAL then return INITIAL_LEN end
    if kind == INITIAL_WITH_COOKIE then
        -- The next datagram of the same connection repeats its id.
        for requests = 0, MAX_REQUESTS do
            local stop = start + INITIAL_WITH_COOKIE_LEN + requests * REQUEST_LEN
            if stop + HEADER <= tvb:len() and tvb:raw(stop + 1, 4) == tvb:raw(start + 1, 4) then return stop - start end
        end
        return fits_requests(tvb:len() - start, INITIAL_WITH_COOKIE_LEN) and tvb:len() - start or INITIAL_WITH_COOKIE_LEN
    end
    if kind == COOKIE_REPLY then
        -- The next "taken" would repeat the header, where a cookie has random bytes.
        local is_taken = tvb:len() - start >= 2 * TAKEN_LEN and tvb:raw(start, HEADER) == tvb:raw(start + TAKEN_LEN, HEADER)
        return is_taken and TAKEN_LEN or COOKIE_REPLY_LEN
    end
    if kind == STATUS and tvb:len() - start < HOP_REPORT_LEN then return RELAY_STATUS_LEN end
    if kind == SOURCE or kind == SOURCE_WITH_FRAMES then return source_length(tvb, start, kind) end
end

-- A host that offloads UDP segmentation captures a run of datagrams as one. A datagram of unknown length
-- ends where the next of its session begins, with one of the next few packet numbers.
local function end_of(tvb, raw, start)
    local prefix = HEADER + PACKET_NUMBER
    if tvb:len() - start < 2 * RELAY_STATUS_LEN then return tvb:len() end
    local length = length_of(tvb, start)
    if length then return math.min(tvb:len(), start + length) end
    local direction_and_path, connection = tvb(start, 1):uint() % 16, raw:sub(start + 2, start + HEADER)
    local packet_number = tvb(start + HEADER, PACKET_NUMBER):uint()
    local at = start + RELAY_STATUS_LEN - 1
    while true do
        -- Lua counts from 1, so a datagram that starts at `at` has its connection id from at + 2.
        local found = raw:find(connection, at + 3, true)
        if not found or found - 2 + prefix > tvb:len() then return tvb:len() end
        at = found - 2
        local first, ahead = tvb(at, 1):uint(), (tvb(at + HEADER, PACKET_NUMBER):uint() - packet_number) % 2 ^ 24
        local kind = bits(first, 4, 4)
        if first % 16 == direction_and_path and kind >= STATUS and KINDS[kind] and ahead >= 1 and ahead <= 64 then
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

-- Hawser has no port and no magic number, so this looks for packets with a repeated field or a fixed length.
local function is_hawser(tvb)
    local length = tvb:len()
    if length < RELAY_STATUS_LEN then return false end
    local kind = bits(tvb(0, 1):uint(), 4, 4)
    if (kind == INITIAL and length == INITIAL_LEN) or (kind == INITIAL_WITH_COOKIE and fits_requests(length, INITIAL_WITH_COOKIE_LEN)) then
        return tvb(5, 1):uint() == VERSION and tvb(6, 4):uint() == tvb(1, 4):uint()
    elseif kind == STATUS and fits_requests(length, HOP_REPORT_LEN) then
        local flags, high_rate, mtu = tvb(12, 1):uint(), tvb(13, 2):uint(), tvb(21, 2):uint()
        return flags < 4 and high_rate == 0 and mtu >= 576 and mtu <= 9000
    elseif kind == CONTROL and length >= SHORTEST_CONTROL then
        -- A path's packet number starts just below 2³², and takes years to reach 2⁴⁰.
        local high, low = tvb(10, 4):uint(), tvb(14, 4):uint()
        return high < 256 and high * 2 ^ 32 + low >= 2 ^ 32 - 500
    end
    return (kind == SOURCE or kind == SOURCE_WITH_FRAMES) and length >= SHORTEST_SOURCE and source_length(tvb, 0, kind) == length
end

hawser:register_heuristic("udp", function(tvb, pinfo, root)
    if not is_hawser(tvb) then return false end
    pinfo.conversation = hawser
    return hawser.dissector(tvb, pinfo, root) > 0
end)
DissectorTable.get("udp.port"):add_for_decode_as(hawser)
