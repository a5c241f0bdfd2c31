# A soak of an hour

The outside test's recording rig played d816df5f for 3,700 s: seven cranes, two consoles and six relays, all on one core that builds shared for much of the time.

- There were 2,884,931 sends, 38,744 epochs, 2,688 processes, and 11,739 faults and commands.
- No message was wrong, repeated, out of order or silently late, and no descriptor leaked.
- The relays grew by 90 KiB a minute: [Z17](../bugs/fixed/Z17-memory-may-grow-without-end.md).
- **The checker flagged P73** for four of nine senders, which counted fewer messages as `received` than were delivered, by up to 0.3%. The likely cause is that a message which is named late no longer counts as received. That was not traced.
- The rig stalled 23,076 times, so the shares of misses say nothing.

## The second soak

The same rig played d710918c for 3,600 s, on two cores of a crowded machine. It also printed how many of each sender's delivered messages were named late.

```text
P73 detail north-1 {'received': 338033, 'lost': 26653, 'unconfirmed': 60226} delivered 351478 named late 4482
P73 detail reserve-1 {'received': 29101, 'lost': 14077, 'unconfirmed': 38818} delivered 34665 named late 2001
P73 detail crane-0001 {'received': 760288, 'lost': 711, 'unconfirmed': 0} delivered 760333 named late 45
P73 detail crane-0002 {'received': 111854, 'lost': 68, 'unconfirmed': 0} delivered 111856 named late 2
P73 detail crane-0003 {'received': 758410, 'lost': 2568, 'unconfirmed': 0} delivered 758618 named late 208
P73 detail crane-0034 {'received': 101982, 'lost': 7, 'unconfirmed': 0} delivered 101982 named late 0
P73 detail crane-0004 {'received': 119, 'lost': 17, 'unconfirmed': 11} delivered 130 named late 6
P73 detail crane-0005 {'received': 126, 'lost': 15, 'unconfirmed': 0} delivered 126 named late 0
P73 detail crane-0033 {'received': 115, 'lost': 16, 'unconfirmed': 14} delivered 129 named late 5
5g-1 KiB/descriptors: 6144/24 6688/23 7052/23 7328/23 7624/24 7896/24 8188/23 8600/24 8884/23 9172/23
5g-2 KiB/descriptors: 6148/23 6568/23 6908/24 7172/24 7448/23 7716/24 7984/24 8260/24 8520/23 8796/24
fibre-1 KiB/descriptors: 6144/24 6420/23 6552/24 6644/24 6744/24 6768/23 6768/23 6768/23 6768/23 6776/23
fibre-2 KiB/descriptors: 6144/23 6424/23 6496/24 6532/24 6536/24 6540/24 6540/23 6560/23 6564/23 6564/24
microwave-1 KiB/descriptors: 6144/24 6724/24 7228/24 7680/23 8156/23 8620/23 9092/24 9576/24 10036/24 10524/24
microwave-2 KiB/descriptors: 6160/23 6816/24 7344/23 7816/23 8296/23 8764/23 9252/23 9560/24 9852/24 10344/24
north-1 KiB/descriptors: 8348/79 11428/79 11640/82 11800/81 12116/82 12328/82 12360/82 12408/80 12836/82 12856/82
reserve-1 KiB/descriptors: 6960/56 8796/56 8964/55 9068/58 9144/55 9184/55 9244/58 9272/55 9300/56 9312/55
crane-0001 KiB/descriptors: 4528/38 4872/38 4924/39 4956/38 4976/41 5004/38 5004/39 5008/38 5008/39 5016/38
crane-0034 KiB/descriptors: 4392/33 5448/35 5528/34 5592/34 5632/34 5648/35 5652/35 5660/35 5664/35 5676/34
2803634 sends, 2284137 deliveries, 100821 numbered losses, 13112 named late, 44670 epochs, 3150 processes, 13437 faults and commands; the rig stalled 
P73 the sender's outcomes are not the record's: 3 of 9
    3619.394s crane-0001 {'received': 760288, 'lost': 711, 'unconfirmed': 0} 760333
    3619.397s crane-0002 {'received': 111854, 'lost': 68, 'unconfirmed': 0} 111856
    3619.400s crane-0003 {'received': 758410, 'lost': 2568, 'unconfirmed': 0} 758618
BROKEN
```

Each of the three differences of P73 is exactly the number of messages that were named late, which a sender now counts as lost. The radios' relays still grow (Z17).
