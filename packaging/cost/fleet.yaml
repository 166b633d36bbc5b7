# The input of evac cost estimate. Prices are dollars per hour, of AWS in us-east-1.
vms:
  - count: 6000
    memory: 9557MiB          # the mean of 4, 8 and 16 GiB
    disk: 100GiB
    disk_writes: 80KiB/s
    write_compression: 2     # of a log; PostgreSQL at ten commits a second has shown over 2.4
    traffic: 300kB/s         # both directions: 5,000 connections with 600 bytes every 10 s
    on_demand_price: 0.1023  # the mean of c6i.large, m6i.large and r6i.large
host:                        # i7i.8xlarge
  memory: 230GiB
  disk: 7275GB               # 97% of its local disks
  volume: 20GiB              # the root volume; the disk is local
  spot_price: 0.993
  on_demand_price: 3.02
wave_hosts: 40
# Set these two in the hosts' agent.yaml too.
standby_same_zone: true      # a notice of 120 s suffices to copy all memory of a host
evacuation_reserve: 0.12     # the 40 hosts of headroom are 13% already
gateways: {count: 39, price: 0.4536}
controllers: {count: 3, price: 0.192}
