"""File systems of their own, each in an image file, which can lose their power, hang, fail and fill up."""
import fcntl
import os
import struct
import subprocess

FREEZE, THAW, SHUT_DOWN = 0xC0045877, 0xC0045878, 0x8004587D
WITHOUT_FLUSHING = struct.pack('I', 2)
LOOP_DEVICES = 7
# Nothing reaches the image for ten minutes, or for the sake of a rename, unless somebody syncs it.
MOUNT_OPTIONS = 'loop,commit=600,noauto_da_alloc,noinit_itable'


class Disk:
    def __init__(self, path):
        self.path, self.image, self.is_frozen, self.is_dead = path, path + '.image', False, False
        os.makedirs(path, exist_ok=True)
        with open(self.image, 'w') as image:
            image.truncate(4 << 30)
        subprocess.run(['mkfs.ext4', '-q', '-m0', '-E', 'lazy_itable_init=1,lazy_journal_init=1', self.image], check=True)
        self._mount()

    def _mount(self):
        subprocess.run(['mount', '-o', MOUNT_OPTIONS, self.image, self.path], check=True)
        self.root = os.open(self.path, os.O_RDONLY)
        # Every later call goes to this descriptor, so none can reach the machine's own file system.
        if not os.path.ismount(self.path) or os.major(os.fstat(self.root).st_dev) != LOOP_DEVICES:
            raise SystemExit(f'{self.path} is not a file system of its own')

    def sync(self):
        subprocess.run(['sync', '-f', self.path], check=True)

    def freeze(self):
        """Every write hangs, and a process that waits for one cannot even be killed."""
        if not self.is_frozen and not self.is_dead:
            self.is_frozen = True
            fcntl.ioctl(self.root, FREEZE)

    def thaw(self):
        if self.is_frozen:
            fcntl.ioctl(self.root, THAW)
            self.is_frozen = False

    def fill(self):
        if not self.is_frozen and not self.is_dead:
            subprocess.run(['fallocate', '-l', '4G', f'{self.path}/.filler'], check=False, stderr=subprocess.DEVNULL)

    def make_room(self):
        if not self.is_frozen and not self.is_dead and os.path.exists(f'{self.path}/.filler'):
            os.remove(f'{self.path}/.filler')

    def fail(self):
        """What has not been synced is lost, and from now on every call fails."""
        self.thaw()
        if not self.is_dead:
            fcntl.ioctl(self.root, SHUT_DOWN, WITHOUT_FLUSHING)
            self.is_dead = True

    def mend(self):
        """A disk that has failed must no longer be in use."""
        self.thaw()
        if self.is_dead:
            self.unmount()
            self._mount()
            self.is_dead = False
        self.make_room()

    def unmount(self):
        os.close(self.root)
        subprocess.run(['umount', self.path], check=True)
