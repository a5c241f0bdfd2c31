"""What the scripts about a desk's player share. It adds to field/rig.py a desk whose process and file can be
changed."""

import re
import signal

from rig import Desk, Process, centre, hawser, sh, spawn, write

FILE = "fleet/desks/desk-0001.toml"


class OwnDesk(Desk):
    def __init__(self, prepare=lambda: None):
        self.video = {
            "name": "video",
            "from": "crane",
            "rtp": True,
            "deadline": "200ms",
            "crane_gateway": "127.0.0.1:7300",
            "crane_rtcp_gateway": "127.0.0.1:7305",
            "desk_gateway": "127.0.0.1:6000",
        }
        self.inventory = dict(
            tokens_expire="2099-01-01",
            take_waiting=True,
            stream=[self.video],
            centre={"north": {"hosts": {"north-1": "1-2"}}},
            pool=[dict(name="fibre", rate="45Mbit/s", threads=1, relays=[dict(numbers="1", address="127.0.0.1:7100")])],
            desks=[dict(numbers="1", may="control", address="127.0.0.1:7409")],
        )
        files = self.write()
        prepare()
        self.all = {it: Process(centre, it, "relay" if "/relays/" in it else "endpoint") for it in files}

    def write(self):
        hawser("fleet", write("inventory.toml", **self.inventory), "--out", "fleet")
        files = sh("find fleet -mindepth 2 -name '*.toml'").split()
        for file in files:
            if number := re.search(r"crane-000(\d)", file):
                sh(f"sed -i 's/127.0.0.1:730/127.0.2.{number[1]}:730/g' {file}")
        return files

    def restart(self, between=lambda: None, how=signal.SIGTERM):
        self.all[FILE].stop(how)
        between()
        self.all[FILE] = Process(centre, FILE)


def busy_camera(number, pattern):
    """As `camera`, but at a constant bit rate and with small packets: about 2,000 a second, as in the brief."""
    host = f"127.0.2.{number}"
    return spawn(
        [
            *centre.prefix,
            *f"""gst-launch-1.0 -q rtpbin name=rtp rtp-profile=avpf
        videotestsrc is-live=true pattern={pattern} ! video/x-raw,format=I420,width=320,height=180,framerate=30/1
        ! x264enc tune=zerolatency speed-preset=ultrafast bitrate=1000 vbv-buf-capacity=70 key-int-max=60 option-string=nal-hrd=cbr
        ! rtph264pay mtu=80 config-interval=-1 ! rtp.send_rtp_sink_0
        rtp.send_rtp_src_0 ! udpsink host={host} port=7300 sync=false
        rtp.send_rtcp_src_0 ! udpsink host={host} port=7301 sync=false async=false
        udpsrc address={host} port=7305 ! rtp.recv_rtcp_sink_0""".split(),
        ]
    )
