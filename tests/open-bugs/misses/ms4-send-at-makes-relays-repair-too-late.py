#!/usr/bin/env python3
"""With the fibre cut, messages that are dated back miss over 0.1%. A console links the library,
and dates each message 10 ms back with `send_at`.
The control gives the same 50 ms as the deadline. It needs $PROJECT.
"""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, EDGE, HAWSER, Site, Tally, is_broken, main, play_a_cut, sh

CONSOLE = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include "hawser.h"
int main(int n,char**v){struct hawser_endpoint*e;struct hawser_sender*s;char b[2000];int fd=socket(AF_INET,SOCK_DGRAM,0),room=8<<20;
 struct sockaddr_in a={AF_INET,htons(atoi(v[3])),{htonl(0x7f000001)}};setsockopt(fd,SOL_SOCKET,SO_RCVBUFFORCE,&room,4);
 if(bind(fd,(void*)&a,sizeof a)||hawser_open(v[1],&e)||hawser_sender_take(e,v[2],"console",&s))return fprintf(stderr,"%s",hawser_error());
 for(;;){int len=recv(fd,b,sizeof b,0);hawser_send_at(s,b,len,hawser_now_ns()-atoi(v[4])*1000000ULL,0);}}
"""


def play():
    Path("console.c").write_text(CONSOLE)
    library = Path(HAWSER).parent / "libhawser_c.so"
    sh(f"cc -O2 -w -o console console.c -I'{os.environ['PROJECT']}/crates/hawser-c/include' '{library}' -Wl,-rpath,.")
    for name in sh("readelf -d console | grep -o 'libhawser[^]]*'").split():
        Path(name).symlink_to(library)

    def edit(inventory):
        return inventory["stream"][0].update(deadline="50ms" if CONTROL else "60ms")

    sites = [
        Site(dict(console=("centre", None, 240, 8, 1200)), dict(loss=0.05, fade=10), EDGE, edit=edit) for _ in range(6)
    ]
    for it in sites:
        command = ["./console", it.files.pop(it.host), it.crane, str(it.gateways["console"]), "0" if CONTROL else "10"]
        it.running[it.host] = subprocess.Popen(command, stderr=open(f"{it.host}.err", "w"))
    cut = play_a_cut(sites, 35)
    return is_broken([Tally(it, "console", cut) for it in sites])


main(play)
