# Boots a real systemd in namespaces of its own, as `unshare` has made them, with ./etc as its /etc.
# Its root is in memory, over this host's /usr. Of the kernel's settings, it can change only those of its own network.

mkdir root
mount -t tmpfs -o mode=755 none root
cd root
mkdir -p usr usr.upper usr.work proc sys dev run var/lib/dpkg var/log old
mkdir -m 1777 tmp var/tmp
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
mount -t overlay -o lowerdir=/usr,upperdir=usr.upper,workdir=usr.work none usr
for name in system/sysinit.target.wants system/multi-user.target.wants system/timers.target.wants system-generators; do
    mount -t tmpfs none usr/lib/systemd/$name
done

cp -a ../etc etc
cp -a /etc/alternatives etc
dpkg-deb --extract "${XDG_CACHE_HOME:-$HOME/.cache}/hawser/needrestart.deb" .
mv ../hawser_*.deb hawser.deb
systemd-machine-id-setup --root=. 2>/dev/null
systemd-sysusers --root="$PWD" 2>/dev/null
printf '[Journal]\nReadKMsg=no\nAudit=no\n' >etc/systemd/journald.conf
ln -s /dev/null etc/systemd/system/systemd-journald-audit.socket

mount -t proc none proc
mount --bind proc/sys/net proc/sys/net
mount --rbind proc/sys proc/sys
mount -o remount,bind,ro proc/sys
mount -t sysfs -o ro none sys
mount -t cgroup2 none sys/fs/cgroup
mount -t tmpfs -o mode=755 none dev
mkdir dev/net dev/pts dev/shm
for name in null zero full random urandom tty net/tun; do
    cp -a /dev/$name dev/$name
    chmod 666 dev/$name
done
mount -t devpts -o newinstance none dev/pts
ln -s pts/ptmx dev/ptmx

# The fibre has no carrier until `far0` is up.
ip link add fib0 type veth peer name far0

pivot_root . old
umount -l /old
exec setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio,-syslog,-audit_control \
    env -i container=other /lib/systemd/systemd
