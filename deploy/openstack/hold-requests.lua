-- Delays the writes that a restarting nova-compute or Cinder service would accept and lose, and
-- refuses those of a superseded hitless server. Add these lines to haproxy.cfg (2.4 or later):
--
--   global
--       lua-load /etc/haproxy/hold-requests.lua
--   backend nova-api  # And placement-api and cinder-api.
--       http-request lua.hitless_hold if !METH_GET

local STATE_PATH = "/var/lib/haproxy/hitless-holds"
local MAX_HOLD_MS, POLL_INTERVAL_MS = 100000, 100
local BOOT_HOLD_S = 10

-- The file carries the state across a reload, a crash or a reboot. It is opened before HAProxy gives
-- up its privileges, and cannot be truncated afterwards, so the state ends at the line "end".
assert(io.open(STATE_PATH, "a")):close()
local state_file = assert(io.open(STATE_PATH, "r+"))
assert(state_file:setvbuf("no"))
local boot_id_file = assert(io.open("/proc/sys/kernel/random/boot_id"))
local boot_id = boot_id_file:read("l")
boot_id_file:close()
local min_epoch = 0
-- Lines of OWNER PATH_PART EXPIRY_TIME (0 for none). HAProxy can interrupt a loop, so it is a string.
local holds = ""
local loaded_text = ""

local function remove_holds(prefix)
    holds = holds:gsub("\n" .. prefix:gsub("%p", "%%%0") .. " [^\n]*", "")
end

local function has_expired(expiry_time)
    return expiry_time ~= "0" and os.time() >= tonumber(expiry_time)
end

-- In a reload, both processes use the file, so each command and request first loads its changes.
-- Returns the boot ID of a changed state. A power failure can have cut off its last line.
local function load_state()
    local text = state_file:seek("set") and state_file:read("a")
    if not text or text == loaded_text then
        return
    end
    loaded_text = text
    local saved_boot_id, epoch, saved_holds = (text .. "\nend\n"):match("^(%S+) (%d+)(.-)\nend\n")
    if saved_boot_id then
        min_epoch, holds = math.max(min_epoch, tonumber(epoch)), saved_holds
    end
    return saved_boot_id
end

local function save_state()
    local state = ("%s %d%s\nend\n"):format(boot_id, min_epoch, holds)
    assert(state_file:seek("set") and state_file:write(state) and state_file:flush())
end

local commands = {
    fence = function(epoch)
        min_epoch = math.max(min_epoch, (assert(math.tointeger(tonumber(epoch)))))
    end,
    hold = function(owner, path_part, duration_s)
        local expiry_time = duration_s == "0" and 0 or os.time() + tonumber(duration_s)
        local line = ("\n%s %s %d"):format(owner, path_part, expiry_time)
        remove_holds(owner .. " " .. path_part)
        holds = holds .. line
    end,
    release = remove_holds,
}

-- A sync would block HAProxy, so a power failure can lose the latest holds. The leader adds them
-- again when it sees these. `haproxy -c` runs no task, and so leaves the file unchanged.
local saved_boot_id = load_state()
if saved_boot_id and saved_boot_id ~= boot_id then
    commands.hold("boot", "/servers/", BOOT_HOLD_S)
    commands.hold("boot-backups", "/backups", BOOT_HOLD_S)
    core.register_task(save_state)
end

local USAGE = "hitless show | fence EPOCH | hold OWNER PATH_PART DURATION_S | release OWNER"
core.register_cli({ "hitless" }, USAGE, function(applet, _, name, ...)
    load_state()
    if name == "show" then
        local lines = { min_epoch }
        for line, expiry_time in holds:gmatch("\n(%S+ %S+ (%d+))") do
            if not has_expired(expiry_time) then
                table.insert(lines, line)
            end
        end
        return applet:send(table.concat(lines, "\n") .. "\nend\n")
    end
    commands[name](...)
    save_state()
    applet:send("end\n")
end)

local function is_held(path)
    for path_part, expiry_time in holds:gmatch("\n%S+ (%S+) (%d+)") do
        if path:find(path_part, 1, true) and not has_expired(expiry_time) then
            return true
        end
    end
    return false
end

core.register_action("hitless_hold", { "http-req" }, function(txn)
    local path = txn.sc:url_dec(txn.sf:path()):lower()
    if txn.sf:method() == "POST" and path:match("/hitless%-hold%-probe$") then -- `hitless check`.
        return txn:done({ status = 204 })
    end
    local epoch = tonumber(txn.sf:req_hdr("x-hitless-epoch") or "")
    for _ = 1, MAX_HOLD_MS // POLL_INTERVAL_MS do
        load_state()
        if epoch and epoch < min_epoch then
            return txn:done({ status = 412, body = "HAProxy knows a later hitless leader." })
        elseif not is_held(path) then
            return
        end
        core.msleep(POLL_INTERVAL_MS)
    end
    txn:done({
        status = 503,
        headers = { ["content-type"] = { "application/json" }, ["retry-after"] = { "30" } },
        body = '{"serviceUnavailable": {"code": 503, "message": "The service is restarting."}}',
    })
end)
