# Moving a pool on AWS

## Problem

After the loss of a gateway, its pools' private prefixes and public addresses must reach another gateway, in another zone if the whole zone is gone. A gateway repeats its hooks once a minute.
Nothing here has run on AWS. The options were judged from the VPC and EC2 documentation, and the hook was tested against moto, which checks neither the rules of an edge table nor timing.

## Options for the public address

| Option | Verdict |
|---|---|
| Move a secondary private address, with its Elastic IP address, between interfaces | Rejected. A private address cannot leave its subnet, so the loss of a zone would end the endpoints. |
| Associate the Elastic IP address with a new private address of the next gateway | Rejected. The address at the gateway would change with each failover, but agents translate to a fixed one, so each gateway would need a second translation. AWS may also charge for each association, even a repeated one. |
| A Network Load Balancer | Rejected. It needs a listener per port, and keeps state per connection. |
| Leave the address on an interface in a /28 of its own, and route that subnet from the internet gateway | Built. A failover is then only `ReplaceRoute`, for private and public traffic alike, and works across zones. |

That costs a subnet and an interface per pool: about 100 of each for 6,000 VMs. Whether the translation of an interface in a failed zone keeps working is not documented.

## Shell or Go

The hook is a shell script on the AWS CLI, so that an operator can adapt it. It makes two reads and then all changes at once, so a failover waits for three starts of the CLI. A repetition changes nothing.
