//! The little that a gateway reads and writes of RTP and RTCP (RFC 3550).

const VERSION: u8 = 2;
const RECEIVER_REPORT: u8 = 201;
const SOURCE_DESCRIPTION: u8 = 202;
const PAYLOAD_FEEDBACK: u8 = 206;
/// The formats of payload feedback: RFC 4585, section 6.3.1, and RFC 5104, section 4.3.1.
const PICTURE_LOSS: u8 = 1;
const FULL_INTRA_REQUEST: u8 = 4;
/// The item CNAME, and the end of the list.
const NAME: &[u8; 12] = b"\x01\x06hawser\0\0\0\0";

/// Tells RTCP from RTP on one port, by RFC 5761, section 4.
pub fn is_rtcp(packet: &[u8]) -> bool {
    matches!(packet, [first, 192..=223, _, _, ..] if first >> 6 == VERSION)
}

/// The SSRC of an RTP packet.
pub fn source(packet: &[u8]) -> Option<[u8; 4]> {
    let header = packet.first_chunk::<12>().filter(|it| it[0] >> 6 == VERSION)?;
    header.last_chunk().copied()
}

/// A compound packet with both kinds of request, since an encoder may know only one.
pub fn keyframe_request(camera: [u8; 4], number: u8) -> Vec<u8> {
    // It must differ from the camera's.
    let own = camera.map(|byte| !byte);
    let mut packet = Vec::new();
    let mut add = |count: u8, kind: u8, body: &[&[u8]]| {
        let body = body.concat();
        packet.extend([VERSION << 6 | count, kind, 0, 1 + body.len() as u8 / 4]);
        packet.extend(own.into_iter().chain(body));
    };
    add(0, RECEIVER_REPORT, &[]);
    add(1, SOURCE_DESCRIPTION, &[NAME]);
    add(FULL_INTRA_REQUEST, PAYLOAD_FEEDBACK, &[&[0; 4], &camera, &[number, 0, 0, 0]]);
    add(PICTURE_LOSS, PAYLOAD_FEEDBACK, &[&camera]);
    packet
}
