# Every flag of "evac agent --help" is a key here, with _ for -.
data_dir: /var/lib/evac

# Required:
#listen: 192.0.2.10:7400
#memory: 180GiB
#disk: 8TiB
#link: 25Gbit

#zone: us-east-1a
#lifecycle: spot
#notice_source: aws

# Required on every host but the first:
#join: [192.0.2.11:7400, 192.0.2.12:7400]
#token_file: /etc/evac/join-token
