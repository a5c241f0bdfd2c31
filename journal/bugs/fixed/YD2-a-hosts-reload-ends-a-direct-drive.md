# YD2. A camera's new deadline at a host ends a direct drive

Status: fixed

Found by the outside test of direct drives (a model). It shares its cause, fix, cost and test with [XU1](XU1-an-edit-of-a-camera-ends-every-drive.md).
