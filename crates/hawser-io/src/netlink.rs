//! Asks the kernel about neighbours and routes, and changes them. See rtnetlink(7).

use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Protocol, Socket, Type};

/// The sizes of `nlmsghdr` and `rtattr`.
const MESSAGE_HEADER: usize = 16;
const ATTRIBUTE_HEADER: usize = 4;
/// The size of `ndmsg` and of `rtmsg`, one of which starts each message's body.
pub(crate) const FIXED_PART: usize = 12;
/// The kind of a request about sockets. See sock_diag(7).
pub(crate) const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// A socket for requests. Those that only read need no privilege.
pub(crate) struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

/// The body of a request or of an answer: the fixed part, and then the attributes.
pub(crate) struct Body<B>(pub B);

impl Netlink {
    pub fn open() -> io::Result<Self> {
        Self::open_for(libc::NETLINK_ROUTE)
    }

    pub fn open_for(protocol: libc::c_int) -> io::Result<Self> {
        let (domain, protocol) = (Domain::from(libc::AF_NETLINK), Protocol::from(protocol));
        let socket = Socket::new(domain, Type::DGRAM.nonblocking(), Some(protocol))?;
        Ok(Self { socket, buffer: vec![0; 32 << 10] })
    }

    /// Sends a request, and calls `visit` with each message of the answer. A refusal is an error.
    pub fn ask(
        &mut self,
        kind: u16,
        flags: libc::c_int,
        Body(body): &Body<Vec<u8>>,
        mut visit: impl FnMut(Body<&[u8]>),
    ) -> io::Result<()> {
        // A gateway asks before each send, so the request is made in the buffer for the answer.
        let request = &mut self.buffer[..MESSAGE_HEADER + body.len()];
        let (len, flags_asked) = (request.len() as u32, (libc::NLM_F_REQUEST | flags) as u16);
        request[..4].copy_from_slice(&len.to_ne_bytes());
        request[4..8].copy_from_slice([kind, flags_asked].map(u16::to_ne_bytes).as_flattened());
        request[8..MESSAGE_HEADER].fill(0);
        request[MESSAGE_HEADER..].copy_from_slice(body);
        self.socket.send(request)?;

        // The kernel writes each part of the answer during the call before, so no read has to wait.
        loop {
            let len = self.socket.read(&mut self.buffer)?;
            let message_len = |header: &[u8]| u32_at(header, 0).map(|len| len as usize);
            for message in records(&self.buffer[..len], MESSAGE_HEADER, message_len) {
                let body = &message[MESSAGE_HEADER..];
                match u16_at(message, 4).map(libc::c_int::from) {
                    Some(libc::NLMSG_DONE) => return Ok(()),
                    Some(libc::NLMSG_ERROR) => {
                        let code = u32_at(body, 0).unwrap_or(0).cast_signed();
                        // Zero is an acknowledgement.
                        return if code == 0 {
                            Ok(())
                        } else {
                            Err(io::Error::from_raw_os_error(-code))
                        };
                    }
                    _ => visit(Body(body)),
                }
                if flags & libc::NLM_F_DUMP == 0 {
                    return Ok(());
                }
            }
        }
    }
}

impl Body<Vec<u8>> {
    pub fn push(&mut self, attribute: u16, value: &[u8]) {
        let len = (ATTRIBUTE_HEADER + value.len()) as u16;
        self.0.extend([len, attribute].map(u16::to_ne_bytes).concat());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
    }

    pub fn push_address(&mut self, attribute: u16, address: IpAddr) {
        match address {
            IpAddr::V4(address) => self.push(attribute, &address.octets()),
            IpAddr::V6(address) => self.push(attribute, &address.octets()),
        }
    }
}

impl Body<&[u8]> {
    pub fn address(&self, attribute: u16) -> Option<IpAddr> {
        self.address_after(FIXED_PART, attribute)
    }

    pub fn address_after(&self, fixed_part: usize, attribute: u16) -> Option<IpAddr> {
        let bytes = self.attribute_after(fixed_part, attribute)?;
        let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
        v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
    }

    pub fn number(&self, attribute: u16) -> Option<u32> {
        u32_at(self.attribute(attribute)?, 0)
    }

    fn attribute(&self, wanted: u16) -> Option<&[u8]> {
        self.attribute_after(FIXED_PART, wanted)
    }

    /// For a message whose fixed part has another size.
    pub fn attribute_after(&self, fixed_part: usize, wanted: u16) -> Option<&[u8]> {
        let attribute_len = |header: &[u8]| u16_at(header, 0).map(usize::from);
        let mut attributes = records(self.0.get(fixed_part..)?, ATTRIBUTE_HEADER, attribute_len);
        Some(&attributes.find(|it| u16_at(it, 2) == Some(wanted))?[ATTRIBUTE_HEADER..])
    }
}

/// Splits messages or attributes. Each starts with its length, and is padded to four bytes.
fn records(
    mut bytes: &[u8],
    header_len: usize,
    len_of: impl Fn(&[u8]) -> Option<usize>,
) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = bytes.get(..len_of(bytes).filter(|&len| len >= header_len)?)?;
        bytes = bytes.get(record.len().next_multiple_of(4)..).unwrap_or_default();
        Some(record)
    })
}

pub(crate) fn u16_at(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub(crate) fn u32_at(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}
