# Installs the package under $ROOT, or in the system if that is empty; tries what it brings; purges it.

package=$(scripts/package)
dpkg --install "$package"
hawser=$ROOT/usr/bin/hawser
share=$ROOT/usr/share
test -z "$(dpkg --verify hawser | grep -v /usr/share/)"

# The program has the services and no test code. The whole program shows that the search can succeed.
test_code='hawser_lab|hawser_sim|hawser_(proto|worker)::testing|hawser_trunk::load_generator'
nm --demangle "$HAWSER_BUILD/hawser" | grep -Eq "$test_code"
# The compiler merges equal destructors, and keeps the names of all their types.
nm --demangle "$HAWSER_BUILD/hawser-service" | grep -v drop_in_place >symbols
grep -q hawser_daemon::relay symbols
if grep -E "$test_code" symbols; then exit 1; fi
strip -o stripped "$HAWSER_BUILD/hawser-service"
cmp stripped "$hawser"

# The units are sound, and hardened to an exposure of at most 1.5 out of 10, or 2.5 with a tunnel's privilege.
for unit in endpoint:15 relay:15 tunnel:25; do
    kind=${unit%:*}
    sed "s|/usr/bin/hawser|$hawser|" "$ROOT/lib/systemd/system/hawser-$kind@.service" >hawser-$kind@.service
    complaints=$(systemd-analyze verify --man=no --recursive-errors=no ./hawser-$kind@main.service 2>&1)
    test -z "$complaints"
    systemd-analyze security --offline=yes --threshold=${unit#*:} ./hawser-$kind@main.service >/dev/null
done

# Every command has a page that renders. They come from the package's file, since a small system may
# have told dpkg to leave them out.
dpkg-deb --extract "$package" unpacked
for command in $("$hawser" --help | sed -n '/^Commands:/,/^$/s/^  \([a-z][a-z]*\) .*/\1/p' | grep -vx help); do
    MANPATH=$PWD/unpacked/usr/share/man man --warnings --no-justification "hawser-$command" >page 2>warnings
    grep -qw "hawser $command" page
    test ! -s warnings
done
test -n "$command"

# The README's links and pictures are there too.
for link in $(grep -o '](\(docs\|journal\|scenarios\)/[^)#]*' unpacked/usr/share/doc/hawser/README.md | cut -c 3-); do
    test -e "unpacked/usr/share/doc/hawser/$link"
done
test -n "$link"

completed=$(bash -c ". $share/bash-completion/completions/hawser
    COMP_WORDS=(hawser endp) COMP_CWORD=1
    _hawser hawser endp hawser
    echo \${COMPREPLY[*]}")
test "$completed" = endpoint
zsh -n "$share/zsh/vendor-completions/_hawser"
grep -q endpoint "$share/fish/vendor_completions.d/hawser.fish"

flags=$(PKG_CONFIG_SYSROOT_DIR=$ROOT PKG_CONFIG_PATH=$ROOT/usr/lib/pkgconfig pkg-config --cflags --libs hawser)
printf '#include <hawser.h>\nint main(void) { return 0; }\n' | cc -x c - -Wl,--no-as-needed $flags -o linked
LD_LIBRARY_PATH=${ROOT:+$ROOT/usr/lib} ./linked

# GStreamer finds the plugin where it looks by default, and the package does not depend on it.
plugins=${ROOT:+$ROOT$(pkg-config --variable=pluginsdir gstreamer-1.0)}
GST_PLUGIN_PATH=$plugins GST_REGISTRY=$PWD/registry gst-inspect-1.0 hawsersink >element
grep -q "Filename  *$ROOT\(/usr\)\?/lib/" element
if dpkg-deb --field "$package" Depends | grep -e gstreamer -e glib; then exit 1; fi

# A relay runs from /etc/hawser: in the system, as the unit's user and with no capability.
grep -q '^hawser:' "$ROOT/etc/passwd"
"$hawser" keygen --pool "$ROOT/etc/hawser/pool.secret"
chmod 640 "$ROOT/etc/hawser/pool.secret"
printf 'listen = "127.0.0.1:0"\nsecrets = [{ file = "pool.secret" }]\n' |
    install -m 640 /dev/stdin "$ROOT/etc/hawser/main.toml"
as_service=
if [ -z "$ROOT" ]; then
    as_service="setpriv --reuid=hawser --regid=hawser --clear-groups --no-new-privs --bounding-set=-all"
    if setpriv --reuid=nobody --regid=nogroup --clear-groups cat /etc/hawser/pool.secret; then exit 1; fi
fi
timeout 60 $as_service "$hawser" relay "$ROOT/etc/hawser/main.toml" >lines &
until grep -q '"event":"ready"' lines; do
    kill -0 $!
    sleep 0.02
done
kill $!
wait $!

# A purge takes all but the operator's own files, releases and generations.
mkdir -p "$ROOT/var/lib/hawser/incidents"
(cd "$ROOT/var/lib/hawser" && touch controller-1 controller-1.lock console-2-a generation-2 name-b incidents/1)
dpkg --purge hawser
test "$(cd "$ROOT/var/lib/hawser" && echo *)" = "console-2-a controller-1 generation-2 name-b"
test ! -e "$hawser"
test ! -e "$ROOT/lib/systemd/system/hawser-relay@.service"
test -e "$ROOT/etc/hawser/pool.secret"
