"""What runs on a crane, and two clients.

machines.py plc [ADDRESS PORT] | modbus-udp-client ADDRESS | opcua-server | opcua-client | camera
"""
import asyncio
import itertools
import sys
import time

CRANE = "10.88.0.2"
OPC_UA = f"opc.tcp://{CRANE}:4840"


async def plc(address: str = CRANE, port: str = "502") -> None:
    from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
    from pymodbus.server import StartAsyncTcpServer, StartAsyncUdpServer

    registers = ModbusSlaveContext(hr=ModbusSequentialDataBlock(0, [4711] * 10))
    context = ModbusServerContext(slaves=registers)
    servers = [StartAsyncUdpServer, StartAsyncTcpServer]
    await asyncio.gather(*(it(context=context, address=(address, int(port))) for it in servers))


def modbus_udp_client(address: str) -> None:
    from pymodbus.client import ModbusUdpClient

    client = ModbusUdpClient(address, timeout=30)
    for height in itertools.count():
        client.write_register(5, height)
        assert client.read_holding_registers(5).registers == [height]
        print("hoist", height, flush=True)
        time.sleep(0.05)


async def opcua_server():
    from asyncua import Server

    server = Server()
    await server.init()
    server.set_endpoint(OPC_UA)
    await (await server.nodes.objects.add_variable("ns=1;s=hoist", "1:hoist", 0)).set_writable()
    async with server:
        await asyncio.Event().wait()


async def opcua_client():
    from asyncua import Client

    async with Client(OPC_UA, timeout=30, watchdog_intervall=30) as client:
        hoist = client.get_node("ns=1;s=hoist")
        for height in range(1 << 30):
            await hoist.write_value(height)
            assert await hoist.read_value() == height
            print("hoist", height, flush=True)
            await asyncio.sleep(0.05)


def camera():
    import gi

    gi.require_version("Gst", "1.0")
    gi.require_version("GstRtspServer", "1.0")
    from gi.repository import GLib, Gst, GstRtspServer

    Gst.init(None)
    server, factory = GstRtspServer.RTSPServer(), GstRtspServer.RTSPMediaFactory()
    pool = GstRtspServer.RTSPAddressPool()
    pool.add_range("0.0.0.0", "0.0.0.0", 8556, 8569, 0)
    factory.set_address_pool(pool)
    pictures = "videotestsrc is-live=true ! video/x-raw,format=I420,width=320,height=240,framerate=25/1"
    factory.set_launch(f"( {pictures} ! jpegenc ! rtpjpegpay name=pay0 )")
    server.get_mount_points().add_factory("/hook", factory)
    server.attach(None)
    GLib.MainLoop().run()


started = globals()[sys.argv[1].replace("-", "_")](*sys.argv[2:])
if started:
    asyncio.run(started)
