//! Certificates and keys, as people make and save them.

use hawser_daemon::log::Event;

use super::{Port, RELAY, as_client};
use crate::fixture::Service;

/// `make NAME ISSUER EXTENSIONS KEY...` makes `NAME.key` and `NAME.crt`. The default names suit both ends.
const TOOLS: &str = r#"
    leaf=subjectAltName=DNS:tos,IP:127.0.0.1
    make() {
        name=$1 issuer=$2; echo "$3" >extensions; shift 3
        "$@" >$name.key
        openssl req -new -key $name.key -subj /CN=$name |
            openssl x509 -req -CA $issuer.crt -CAkey $issuer.key -days ${days:-1} -extfile extensions >$name.crt
    }
    ec="openssl ecparam -genkey -name prime256v1"
    make own ca $leaf $ec
"#;

fn with_own(port: &Port, script: &str) {
    port.shell(&format!("{TOOLS}{script}\nchmod -f 600 own.key || true"));
}

fn start() -> Option<Port> {
    let port = Port::new()?;
    with_own(&port, "");
    ["host.crt", "host.key"]
        .iter()
        .for_each(|it| port.0.edit("relay.toml", it, &it.replace("host", "own")));
    Some(port)
}

#[test]
fn every_usual_form_works_at_both_ends() {
    let Some(port) = start() else { return };
    let relay = port.0.start("relay relay.toml");
    let chain = "make middle ca basicConstraints=CA:TRUE $ec; make own middle $leaf $ec";
    for script in [
        "make own ca $leaf openssl genrsa -traditional 2048",
        "make own ca $leaf openssl genrsa 3072",
        "make own ca $leaf openssl genpkey -algorithm ed25519",
        "make own ca $leaf openssl ecparam -genkey -name secp384r1",
        r"sed -i 's/$/\r/; 1s/^/\xef\xbb\xbf/' own.crt own.key ca.crt",
        "for it in own.crt own.key; do iconv -t UTF-16 $it >x; mv x $it; done",
        "sed -i 's/^/    /; s/$/ /' own.crt own.key",
        "openssl x509 -text -in own.crt >x; cat x own.key >own.crt; cp own.crt own.key",
        &format!("{chain}; cat middle.crt ca.crt >>own.crt"),
        &format!(r#"{chain}; printf %s "$(cat middle.crt)" "$(cat own.crt)" >x; mv x own.crt"#),
    ] {
        with_own(&port, script);
        relay.reload().expect(script);
        port.0.run(&format!("drain --undo {}", as_client("own", RELAY)));
    }
}

#[test]
fn a_file_that_cannot_work_is_named_with_its_cause() {
    let Some(port) = start() else { return };
    for (script, cause) in [
        ("rm own.key", "api.key: cannot read"),
        ("openssl pkey -aes128 -passout pass:word -in tos.key >own.key", "passphrase"),
        ("openssl ec -aes128 -passout pass:word -in tos.key >own.key", "passphrase"),
        ("cp tos.key own.key", "not that of the certificate"),
        ("cp own.crt own.key", "no PRIVATE KEY, but only CERTIFICATE"),
        ("openssl req -new -key own.key -subj /CN=x >own.crt", "only CERTIFICATE REQUEST"),
        ("openssl x509 -in tos.crt -outform DER >own.crt", "not in PEM"),
        ("openssl pkcs12 -export -passout pass: -in tos.crt -inkey tos.key >own.crt", "not in PEM"),
        ("head -n 3 tos.crt >own.crt", "cut short"),
        (": >own.crt", "BEGIN CERTIFICATE"),
        ("make own ca $leaf openssl genrsa 1024", "2,048"),
    ] {
        with_own(&port, script);
        port.0.refuses("check relay.toml", &["relay.toml: api.", cause]);
        assert_eq!(port.0.command("relay relay.toml").output().unwrap().status.code(), Some(2));
        port.0.refuses(
            &format!("status {}", as_client("own", RELAY)),
            &[cause.trim_start_matches("api.key: ")],
        );
    }
}

#[test]
fn a_client_that_is_not_let_in_is_logged_with_the_cause() {
    let Some(port) = Port::new() else { return };
    let relay = port.0.start("relay relay.toml");
    for (script, logged, told) in [
        (
            "make own ca basicConstraints=CA:FALSE $ec",
            "its CN does not count",
            "its CN does not count",
        ),
        ("make own ca 'subjectAltName=DNS:*.port.test' $ec", "api.clients", "api.clients"),
        ("days=-1; make own ca $leaf $ec", "expired", "expired"),
        (
            "make own stranger $leaf $ec",
            "not from a known authority",
            "does not know the authority",
        ),
        ("cp ca.crt own.crt; cp ca.key own.key", "CA:FALSE", "see its log"),
    ] {
        with_own(&port, script);
        port.0.refuses(&format!("drain {}", as_client("own", RELAY)), &[told]);
        let refusal = relay.wait_for(|it| matches!(it, Event::ClientRefused { .. }));
        assert!(format!("{refusal:?}").contains(logged), "{script}: {refusal:?}");
    }
    let options = as_client("tos", RELAY);
    port.0.refuses(
        &format!("status {}", options.replace("ca.crt", "stranger.crt")),
        &["known authority"],
    );
    port.0.refuses(
        &format!("status {}", options.replace("127.0.0.1", "127.0.0.2")),
        &["not valid for name"],
    );
}

#[test]
fn a_certificate_that_clients_would_refuse_replaces_no_good_one() {
    let Some(port) = start() else { return };
    with_own(&port, "make own ca $leaf $ec");
    let relay = port.0.start("relay relay.toml");
    for (script, cause) in [
        ("make own ca basicConstraints=CA:FALSE $ec", "its CN does not count"),
        ("days=-1; make own ca $leaf $ec", "has expired"),
        ("make own ca \"$leaf\nextendedKeyUsage=clientAuth\" $ec", "not for a server"),
        ("make own ca \"$leaf\nbasicConstraints=CA:TRUE\" $ec", "CA:FALSE"),
    ] {
        with_own(&port, script);
        let checked = port.0.command("check relay.toml").output().unwrap();
        assert!(String::from_utf8_lossy(&checked.stderr).contains(cause), "{script}");
        assert!(relay.reload().unwrap_err().contains(cause));
        port.0.run(&format!("status {}", as_client("tos", RELAY)));
    }
}

#[test]
fn a_client_is_refused_once_a_list_beside_its_authority_revokes_it() {
    let Some(port) = Port::new() else { return };
    let relay = port.0.start("relay relay.toml");
    port.shell(
        "printf '[ca]\ndefault_ca=ca\ndatabase=index\ncrlnumber=number\ndefault_md=sha256' >ca.cnf
        : >index; echo 01 >number; ca='openssl ca -config ca.cnf -cert ca.crt -keyfile ca.key'
        $ca -revoke tos.crt; $ca -gencrl -crldays 1 >list; cat list >>ca.crt",
    );
    relay.reload().unwrap();
    port.0.refuses(&format!("status {}", as_client("tos", RELAY)), &["Revoked"]);
    port.0.run(&format!("status {}", as_client("prometheus", RELAY)));
}

#[test]
fn a_client_is_refused_whichever_list_of_its_authority_revokes_it() {
    let Some(port) = Port::new() else { return };
    let relay = port.0.start("relay relay.toml");
    port.shell(
        "printf '[ca]\ndefault_ca=ca\ndatabase=index\ncrlnumber=number\ndefault_md=sha256' >ca.cnf
        : >index; echo 01 >number; ca='openssl ca -config ca.cnf -cert ca.crt -keyfile ca.key'
        cp ca.crt bare; $ca -gencrl -crldays 1 >old; $ca -revoke tos.crt; $ca -gencrl -crldays 1 >new",
    );
    for lists in ["old new", "new old", "old new old"] {
        port.shell(&format!("cat bare {lists} >ca.crt"));
        relay.reload().unwrap();
        port.0.refuses(&format!("status {}", as_client("tos", RELAY)), &["Revoked"]);
        port.0.run(&format!("status {}", as_client("prometheus", RELAY)));
    }
}

/// `revoke ISSUER NAME...` makes `ISSUER.crl`.
const REVOKE: &str = r"
    printf '[ca]\ndefault_ca=ca\ndatabase=index\ncrlnumber=number\ndefault_md=sha256' >ca.cnf
    revoke() {
        by=$1; shift; : >index; echo 01 >number
        for it; do openssl ca -config ca.cnf -cert $by.crt -keyfile $by.key -revoke $it.crt; done
        openssl ca -config ca.cnf -cert $by.crt -keyfile $by.key -gencrl -crldays 1 >$by.crl
    }
";

/// The relay's `client_ca` is `clients.crt`.
fn start_with_lists(script: &str) -> Option<(Port, Service)> {
    let port = Port::new()?;
    with_own(&port, &format!("{REVOKE}{script}\ncp ca.crt clients.crt"));
    port.0.edit("relay.toml", "ca.crt", "clients.crt");
    let relay = port.0.start("relay relay.toml");
    Some((port, relay))
}

#[test]
fn a_revoked_authority_lets_nobody_in_whoever_has_its_certificate() {
    let script = "make middle ca basicConstraints=CA:TRUE $ec; make issuing middle basicConstraints=CA:TRUE $ec
        make own issuing $leaf $ec; cat issuing.crt middle.crt >>own.crt; revoke ca middle";
    let Some((port, relay)) = start_with_lists(script) else { return };
    let status = format!("status {}", as_client("own", RELAY));
    for files in ["ca.crt", "middle.crt", "ca.crt middle.crt", "issuing.crt middle.crt ca.crt"] {
        port.shell(&format!("cat {files} >clients.crt"));
        relay.reload().unwrap();
        port.0.run(&status);
        port.shell("cat ca.crl >>clients.crt");
        relay.reload().unwrap();
        port.0.refuses(&status, &["Revoked"]);
    }
    port.0.run(&format!("status {}", as_client("tos", RELAY)));
}

#[test]
fn an_authority_is_revoked_although_its_signature_cannot_be_checked() {
    let script = "make middle ca basicConstraints=CA:TRUE $ec; make own middle $leaf $ec
        openssl req -x509 -key middle.key -subj /CN=middle -CA ca.crt -CAkey ca.key -sha224 >odd.crt
        revoke ca odd";
    let Some((port, relay)) = start_with_lists(script) else { return };
    port.shell("cat ca.crt odd.crt ca.crl >clients.crt");
    relay.reload().unwrap();
    port.0.refuses(&format!("status {}", as_client("own", RELAY)), &["Revoked"]);
}

#[test]
fn two_authorities_of_one_name_revoke_only_their_own_clients() {
    let script = r#"for by in old new; do
            $ec >$by.key; openssl req -x509 -key $by.key -subj /CN=port >$by.crt
            for serial in 1 2; do
                cp own.key $by-$serial.key
                openssl req -new -key own.key -subj /CN=tos |
                    openssl x509 -req -CA $by.crt -CAkey $by.key -set_serial $serial -extfile extensions >$by-$serial.crt
            done
        done
        revoke old old-1; revoke new new-2"#;
    let Some((port, relay)) = start_with_lists(script) else { return };
    for (lists, expected) in
        [("old.crl", &["old-2", "new-1", "new-2"][..]), ("old.crl new.crl", &["old-2", "new-1"])]
    {
        port.shell(&format!("cat old.crt new.crt {lists} >clients.crt"));
        relay.reload().unwrap();
        let is_let_in = |it: &&str| {
            port.0
                .command(&format!("status {}", as_client(it, RELAY)))
                .output()
                .unwrap()
                .status
                .success()
        };
        assert_eq!(
            Vec::from_iter(["old-1", "old-2", "new-1", "new-2"].into_iter().filter(is_let_in)),
            expected
        );
    }
}

#[test]
fn a_list_that_cannot_be_read_is_not_skipped() {
    let Some((port, relay)) = start_with_lists("revoke ca tos") else { return };
    for (script, cause) in [
        ("iconv -t UTF-16 ca.crt; cat ca.crl ca.crl", "UTF-16"),
        ("cat ca.crt; sed 1d ca.crl", "BEGIN X509 CRL"),
        ("cat ca.crt ca.crl; sed '1s/-//' ca.crl", "BEGIN X509 CRL"),
        ("cat ca.crt; sed 's/X509 //' ca.crl", "BEGIN X509 CRL"),
        ("sed '$d' ca.crl; cat ca.crt", "copy it again"),
    ] {
        port.shell(&format!("({script}) >clients.crt"));
        assert!(relay.reload().expect_err(script).contains(cause), "{script}");
    }
}

/// `respell NAME` makes `NAME-printable`, an authority with the same key and name, but another type of string.
const RESPELL: &str = r"
    printf '[req]\nstring_mask=default\ndistinguished_name=dn\n[dn]' >printable.cnf
    respell() {
        cp $1.key $1-printable.key
        openssl req -x509 -config printable.cnf -key $1.key -subj /CN=$2 >$1-printable.crt
    }
";

#[test]
fn a_list_holds_for_the_key_that_signed_it_however_it_spells_the_name() {
    let script = format!(
        "{RESPELL} make middle ca basicConstraints=CA:TRUE $ec; make own middle $leaf $ec
        cat middle.crt >>own.crt; respell ca port; respell middle middle
        revoke ca-printable tos; mv ca-printable.crl of-tos
        revoke ca-printable middle; revoke middle-printable own"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    for (files, client) in [
        ("ca.crt of-tos", "tos"),
        ("ca.crt ca-printable.crl", "own"),
        ("ca.crt middle.crt ca-printable.crl", "own"),
        ("ca-printable.crt middle.crt ca-printable.crl", "own"),
        ("middle.crt middle-printable.crl", "own"),
    ] {
        port.shell(&format!("cat {files} >clients.crt"));
        relay.reload().expect(files);
        port.0.refuses(&format!("status {}", as_client(client, RELAY)), &["Revoked"]);
    }
    port.shell("cat ca.crt middle.crt of-tos >clients.crt");
    relay.reload().unwrap();
    port.0.run(&format!("status {}", as_client("own", RELAY)));
}

#[test]
fn a_list_that_an_authority_signs_with_a_second_key_holds() {
    let script = "make port ca keyUsage=cRLSign $ec; revoke port tos";
    let Some((port, relay)) = start_with_lists(script) else { return };
    port.shell("cat ca.crt port.crt port.crl >clients.crt");
    relay.reload().unwrap();
    port.0.refuses(&format!("status {}", as_client("tos", RELAY)), &["Revoked"]);
}

#[test]
fn a_list_that_fits_no_authority_is_refused_but_keeps_no_service_down() {
    let script = format!(
        "{RESPELL} make middle ca basicConstraints=CA:TRUE $ec; make own middle $leaf $ec
        cat middle.crt >>own.crt; respell middle middle; revoke middle-printable own; revoke ca"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    port.shell("cat ca.crt ca.crl middle-printable.crl >clients.crt");
    let cause = "list 2 of revoked certificates fits no authority";
    port.0.refuses("check relay.toml", &["api.client_ca", cause]);
    assert!(relay.reload().unwrap_err().contains(cause));
    drop(relay);
    let relay = port.0.start("relay relay.toml");
    relay.reload().unwrap();
    port.0.refuses(&format!("status {}", as_client("own", RELAY)), &["Revoked"]);
    port.0.run(&format!("status {}", as_client("tos", RELAY)));
}

/// `authority NAME SUBJECT ISSUER OPTIONS...` makes one with a new key.
const AUTHORITY: &str = r#"
    authority() {
        name=$1 subject=$2 issuer=$3; shift 3; $ec >$name.key
        openssl req -x509 -key $name.key -subj "/CN=$subject" ${issuer:+-CA $issuer.crt -CAkey $issuer.key} "$@" >$name.crt
    }
"#;

#[test]
fn a_list_holds_for_the_clients_of_its_authoritys_earlier_key() {
    let script = format!(
        "{AUTHORITY} authority old issuing ca; authority new issuing ca; authority respelt ISSUING ca
        authority root port ''; make own old $leaf $ec; make sound old $leaf $ec
        for it in own sound; do cat old.crt >>$it.crt; done
        revoke new own; revoke respelt own; revoke root tos"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    for (files, client) in [
        ("ca.crt old.crt new.crt new.crl", "own"),
        ("ca.crt new.crt new.crl", "own"),
        ("old.crt new.crt new.crl", "own"),
        ("ca.crt respelt.crt respelt.crl", "own"),
        ("ca.crt root.crt root.crl", "tos"),
    ] {
        port.shell(&format!("cat {files} >clients.crt"));
        relay.reload().expect(files);
        port.0.refuses(&format!("status {}", as_client(client, RELAY)), &["Revoked"]);
        port.0.run(&format!("status {}", as_client("sound", RELAY)));
    }
}

#[test]
fn an_authority_in_the_file_escapes_nothing_that_its_chain_imposes() {
    let script = format!(
        "{AUTHORITY} make expired-ca ca basicConstraints=CA:TRUE $ec; : >index; echo 10 >serial
        printf '[ca]\\ndefault_ca=ca\\ndatabase=index\\nserial=serial\\npolicy=any\\n[any]\\nCN=supplied' >past.cnf
        openssl req -new -key expired-ca.key -subj /CN=expired-ca >request
        openssl ca -batch -notext -config past.cnf -outdir . -md sha256 -cert ca.crt -keyfile ca.key -in request \
            -extfile extensions -startdate 20200101000000Z -enddate 20210101000000Z >expired-ca.crt
        authority old-root old ''; openssl x509 -in old-root.crt -key old-root.key -days -1 >x; mv x old-root.crt
        authority revoked revoked ca; revoke ca revoked
        authority narrow narrow ca -addext 'nameConstraints=critical,permitted;DNS:port.test'
        for it in expired-ca revoked narrow; do authority below-$it below-$it $it; done
        authority sound sound ca
        for it in expired-ca below-expired-ca below-revoked below-narrow old-root sound; do make of-$it $it $leaf $ec; done"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    for (files, authority, cause) in [
        ("ca.crt expired-ca.crt", "expired-ca", "Expired"),
        ("expired-ca.crt", "expired-ca", "Expired"),
        ("old-root.crt ca.crt", "old-root", "Expired"),
        ("ca.crt expired-ca.crt below-expired-ca.crt", "below-expired-ca", "Expired"),
        ("ca.crt narrow.crt below-narrow.crt", "below-narrow", "NameConstraint"),
        ("narrow.crt below-narrow.crt", "below-narrow", "NameConstraint"),
        ("ca.crt ca.crl below-revoked.crt", "below-revoked", "UnknownIssuer"),
    ] {
        port.shell(&format!("cat {files} sound.crt >clients.crt"));
        relay.reload().expect(files);
        let status = |authority| format!("status {}", as_client(&format!("of-{authority}"), RELAY));
        port.0.refuses(&status(authority), &[cause]);
        port.0.run(&status("sound"));
    }
    relay.wait_for_stderr(&["api.client_ca", "certificate 2 is no root"]);
}

#[test]
fn an_authority_with_policies_or_an_old_signature_works_within_its_chain() {
    let script = format!(
        "{AUTHORITY} authority narrow narrow ca -addext 'nameConstraints=critical,permitted;DNS:port.test'
        authority revoked revoked ca; revoke ca revoked; policy='-addext certificatePolicies=critical,1.2.3.4'
        authority policy policy ca $policy; authority inhibit inhibit ca -addext inhibitAnyPolicy=critical,0
        authority sha1 sha1 ca -sha1; authority odd odd ca -addext 1.2.3.4=critical,ASN1:NULL
        for it in narrow revoked; do authority below-$it below-$it $it $policy; done
        for it in policy inhibit sha1 odd below-narrow below-revoked; do make of-$it $it $leaf $ec; done"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    port.shell("for it in odd policy inhibit sha1 narrow revoked below-narrow below-revoked; do cat $it.crt; done | cat ca.crt - ca.crl >clients.crt");
    relay.reload().unwrap();
    let status = |authority| format!("status {}", as_client(&format!("of-{authority}"), RELAY));
    for authority in ["policy", "inhibit", "sha1"] {
        port.0.run(&status(authority));
    }
    for authority in ["odd", "below-narrow", "below-revoked"] {
        port.0.refuses(&status(authority), &["is not valid"]);
    }
    relay.wait_for_stderr(&["api.client_ca", "certificate 2 has a critical extension"]);
}

#[test]
fn a_topmost_certificate_issues_only_what_its_constraints_allow() {
    let script = format!(
        "{AUTHORITY} authority own own '' -addext basicConstraints=CA:FALSE -addext $leaf; make plain ca $leaf $ec
        authority short short '' -addext basicConstraints=CA:TRUE,pathlen:0; authority below below short
        for it in own plain short below; do make of-$it $it $leaf $ec; done; cat below.crt >>of-below.crt"
    );
    let Some((port, relay)) = start_with_lists(&script) else { return };
    for (files, sound, refused, cause) in [
        ("ca.crt own.crt", Some("own"), "of-own", "EndEntityUsedAsCa"),
        ("plain.crt", None, "of-plain", "EndEntityUsedAsCa"),
        ("short.crt", Some("of-short"), "of-below", "PathLen"),
        ("short.crt below.crt", Some("of-short"), "of-below", "PathLen"),
    ] {
        port.shell(&format!("cat {files} >clients.crt"));
        relay.reload().expect(files);
        port.0.refuses(&format!("status {}", as_client(refused, RELAY)), &[cause]);
        if let Some(sound) = sound {
            port.0.run(&format!("status {}", as_client(sound, RELAY)));
        }
    }
}

#[test]
fn a_random_serial_number_is_revoked_under_every_root_of_its_name() {
    let script = format!("{AUTHORITY} authority new port ''; revoke new tos; revoke ca");
    let Some((port, relay)) = start_with_lists(&script) else { return };
    for files in ["ca.crt new.crt new.crl ca.crl", "new.crt ca.crt new.crl"] {
        port.shell(&format!("cat {files} >clients.crt"));
        relay.reload().expect(files);
        port.0.refuses(&format!("status {}", as_client("tos", RELAY)), &["Revoked"]);
        port.0.run(&format!("status {}", as_client("prometheus", RELAY)));
    }
    relay.wait_for_stderr(&["api.client_ca", "has the name of two roots"]);
}

/// All serial numbers are short, and each step has a second of its own.
#[test]
fn a_root_that_has_replaced_another_revokes_its_clients_although_that_is_renewed_or_has_left_a_list()
 {
    let script = r#"issue() {
            cp own.key $1-$2.key
            openssl req -new -key own.key -subj /CN=tos |
                openssl x509 -req -CA $1.crt -CAkey $1.key -set_serial $2 -extfile extensions >$1-$2.crt
        }
        root() { openssl req -x509 -key $1.key -subj /CN=port; }
        $ec >old.key; root old >old.crt; issue old 1; issue old 2; revoke old; sleep 1
        $ec >new.key; root new >new.crt; revoke new old-1; sleep 1; root old >renewed.crt"#;
    let Some((port, relay)) = start_with_lists(script) else { return };
    for files in ["old.crt old.crl", "renewed.crt", "renewed.crt old.crl"] {
        port.shell(&format!("cat {files} new.crt new.crl >clients.crt"));
        relay.reload().expect(files);
        port.0.refuses(&format!("status {}", as_client("old-1", RELAY)), &["Revoked"]);
        port.0.run(&format!("status {}", as_client("old-2", RELAY)));
    }
}
