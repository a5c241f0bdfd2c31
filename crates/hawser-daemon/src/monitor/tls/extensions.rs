//! What a certificate's extensions let its key issue (RFC 5280, 4.2.1). webpki reads none of that in a trust anchor.

use super::signed::{fields, values};

// The last numbers of identifiers that start with 2.5.29.
const KEY_USAGE: u8 = 15;
const SUBJECT_ALT_NAME: u8 = 17;
const BASIC_CONSTRAINTS: u8 = 19;
const NAME_CONSTRAINTS: u8 = 30;
const CRL_DISTRIBUTION_POINTS: u8 = 31;
const CERTIFICATE_POLICIES: u8 = 32;
const POLICY_MAPPINGS: u8 = 33;
const EXTENDED_KEY_USAGE: u8 = 37;
const INHIBIT_ANY_POLICY: u8 = 54;

const CLIENT_AUTH: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 2];

#[derive(Clone, Default)]
pub struct Extensions {
    /// What its `basicConstraints` say, if it has them.
    pub is_authority: Option<bool>,
    /// The most authorities that may be below it.
    pub path_length: Option<usize>,
    /// A `subjectAltName`, as each client's has.
    pub has_name: bool,
    pub excludes_clients: bool,
    pub has_unknown_critical: bool,
}

impl Extensions {
    pub fn parse(sequence: &[u8]) -> Option<Self> {
        let mut own = Self::default();
        for extension in fields(sequence) {
            let parts = Vec::from_iter(values(extension.contents));
            let is_critical = parts.len() == 3 && parts[1].contents != [0];
            let value = parts.last()?.contents;
            let number = match parts[0].contents {
                &[0x55, 0x1d, number] => Some(number),
                _ => None,
            };
            match number {
                Some(BASIC_CONSTRAINTS) => own.read_basic_constraints(value),
                Some(SUBJECT_ALT_NAME) => own.has_name = true,
                Some(EXTENDED_KEY_USAGE) => {
                    own.excludes_clients = !fields(value).any(|it| it.contents == CLIENT_AUTH);
                }
                Some(KEY_USAGE | NAME_CONSTRAINTS | CRL_DISTRIBUTION_POINTS) => {}
                // The API demands no policy, so these cannot make a chain invalid.
                Some(CERTIFICATE_POLICIES | POLICY_MAPPINGS | INHIBIT_ANY_POLICY) => {}
                _ => own.has_unknown_critical |= is_critical,
            }
        }
        Some(own)
    }

    fn read_basic_constraints(&mut self, sequence: &[u8]) {
        const BOOLEAN_TAG: u8 = 1;
        self.is_authority = Some(false);
        for field in fields(sequence) {
            match (field.whole[0], field.contents) {
                (BOOLEAN_TAG, flag) => self.is_authority = Some(flag != [0]),
                (_, &[length]) => self.path_length = Some(length.into()),
                // No chain is as long as that.
                _ => {}
            }
        }
    }
}
