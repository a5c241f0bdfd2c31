# Shows each desk's video at http://127.0.0.1:8889/desk-N, to this computer only.
rtsp: false
rtmp: false
hls: false
srt: false
# By default it would close the port of a desk that has no crane, for five seconds at a time.
readTimeout: 24h
webrtcAddress: 127.0.0.1:8889
webrtcLocalUDPAddress: 127.0.0.1:8189
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]

pathDefaults:
  rtpSDP: |
    v=0
    o=- 0 0 IN IP4 127.0.0.1
    s=desk
    c=IN IP4 127.0.0.1
    t=0 0
    m=video 7400 RTP/AVP 96
    a=rtpmap:96 H264/90000
    a=fmtp:96 packetization-mode=1

paths:
  desk-1: { source: "udp+rtp://127.0.0.1:7410" }
  desk-2: { source: "udp+rtp://127.0.0.1:7420" }
  desk-3: { source: "udp+rtp://127.0.0.1:7430" }
  desk-4: { source: "udp+rtp://127.0.0.1:7440" }
