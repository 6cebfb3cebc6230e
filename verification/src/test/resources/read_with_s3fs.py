"""Reads /cameras/17 through the S3 endpoint in the first argument, and prints one result per line."""
import hashlib
import sys

import s3fs

file_system = s3fs.S3FileSystem(endpoint_url=sys.argv[1], config_kwargs={"s3": {"addressing_style": "path"}})
print(*file_system.ls(""))
print(*file_system.glob("cameras/17/**/*.mp4"))
print(file_system.isdir("cameras/17/day"), file_system.exists("cameras/17/missing"))
with file_system.open("cameras/17/day/large.mp4", block_size=1 << 20) as file:
    file.seek(-1000, 2)
    print(file.size, hashlib.sha256(file.read()).hexdigest())
