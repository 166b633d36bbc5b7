# Controllers and gateways are in public subnets. The pool's hosts reach only the VPC and the bucket.

resource "aws_vpc" "main" {
  cidr_block = var.network
  tags       = { Name = var.name }
}

resource "aws_internet_gateway" "main" {
  vpc_id = aws_vpc.main.id
}

resource "aws_subnet" "stable" {
  for_each          = local.zone_indexes
  vpc_id            = aws_vpc.main.id
  availability_zone = each.key
  cidr_block        = cidrsubnet(var.network, 8, each.value)
}

resource "aws_subnet" "hosts" {
  for_each          = local.zone_indexes
  vpc_id            = aws_vpc.main.id
  availability_zone = each.key
  cidr_block        = cidrsubnet(var.network, 4, each.value + 1)
}

# The gateways add the routes of the address pools, so no table lists its routes inline.
resource "aws_route_table" "stable" {
  vpc_id = aws_vpc.main.id
}

resource "aws_route_table" "hosts" {
  vpc_id = aws_vpc.main.id
}

resource "aws_route_table" "edge" {
  vpc_id = aws_vpc.main.id
}

resource "aws_route" "internet" {
  route_table_id         = aws_route_table.stable.id
  destination_cidr_block = "0.0.0.0/0"
  gateway_id             = aws_internet_gateway.main.id
}

resource "aws_route_table_association" "stable" {
  for_each       = local.zone_indexes
  subnet_id      = aws_subnet.stable[each.key].id
  route_table_id = aws_route_table.stable.id
}

resource "aws_route_table_association" "hosts" {
  for_each       = local.zone_indexes
  subnet_id      = aws_subnet.hosts[each.key].id
  route_table_id = aws_route_table.hosts.id
}

resource "aws_route_table_association" "edge" {
  gateway_id     = aws_internet_gateway.main.id
  route_table_id = aws_route_table.edge.id
}

# Traffic to the bucket is free through this endpoint, and billed through a NAT gateway.
resource "aws_vpc_endpoint" "s3" {
  vpc_id          = aws_vpc.main.id
  service_name    = "com.amazonaws.${data.aws_region.current.region}.s3"
  route_table_ids = [aws_route_table.stable.id, aws_route_table.hosts.id]
}

resource "aws_s3_bucket" "store" {
  bucket_prefix = "${var.name}-"
}

resource "aws_security_group" "nodes" {
  name_prefix = "${var.name}-nodes-"
  vpc_id      = aws_vpc.main.id

  ingress {
    protocol  = "-1"
    from_port = 0
    to_port   = 0
    self      = true
  }
  dynamic "ingress" {
    for_each = [22, 7403]
    content {
      protocol    = "tcp"
      from_port   = ingress.value
      to_port     = ingress.value
      cidr_blocks = var.operator_networks
    }
  }
  egress {
    protocol    = "-1"
    from_port   = 0
    to_port     = 0
    cidr_blocks = ["0.0.0.0/0"]
  }
}

# Add a rule for each network and port from which clients reach VMs.
resource "aws_security_group" "clients" {
  name_prefix = "${var.name}-clients-"
  vpc_id      = aws_vpc.main.id
}
