"""reader.py SOCKET: the reader of `../program.rs`, in Python."""

import sys

import hawser


def read(receiver: hawser.Receiver, most: int) -> str:
    receiver.release()
    for _ in range(most):
        match receiver.try_recv():
            case None:
                return "empty"
            case hawser.Message(epoch=epoch, seq=seq, data=data):
                print("message", epoch, seq, int.from_bytes(data))
            case hawser.Lost(numbers=numbers):
                print("lost", numbers.start, numbers.stop, len(numbers))
            case hawser.LostAmong(among=among, count=count):
                print("lost", among.start, among.stop, count)
            case hawser.Late(epoch=epoch, numbers=numbers):
                print("late", epoch, numbers.start, numbers.stop)
            case hawser.NewEpoch(epoch=epoch):
                print("epoch", epoch)
            case hawser.EpochEnded(epoch=epoch, next=end, clean=clean):
                print("end", epoch, end, int(clean))
    return "done"


with hawser.Endpoint.attach(sys.argv[1]) as endpoint:
    video = endpoint.peer("peer").receiver("video")
    for line in sys.stdin:
        print(read(video, int(line)), flush=True)
